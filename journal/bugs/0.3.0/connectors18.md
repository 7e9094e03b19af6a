# connectors18: `kumo conflicts correct` never returned while the fleet wrote

A model tester found it on 2dee6307.

- **How it showed.** A refused correction was retried for as long as the view changed.
- **Cause.** Every `not_found` was retried after any change of the view.
- **Fix.** It is retried only if the group's operations have changed.
- **Tests.** `group_correction_never_returns.py`.
