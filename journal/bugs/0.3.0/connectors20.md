# connectors20: A followed export exited if the node restarted during its first update

A model tester found it on 2dee6307.

- **How it showed.** Exit code 1 after a cut response.
- **Cause.** Every error was fatal until one update had succeeded.
- **Fix.** A cut response, `catching_up` or an expired view shows that the address and token are right, and errors are retried
  from then on.
- **Tests.** `export_follow_exits_on_restart.py`.
