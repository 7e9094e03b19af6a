# clients-15: commands wait forever for a paused node

- **Found by** a model tester.
- **Symptom:** `status --wait` and `receipt --wait` still ran after 90 s.
- **Cause:** requests had only a connect timeout.
- **Fix:** while a response is pending, the command probes the node each second, and fails once a probe has had no
  response for 15 s. One fixed timeout would have ended long imports and searches. `status --wait` applies its 10 s to
  the request.
- **Test:** `commands_fail_if_the_node_accepts_connections_and_never_answers`.
- **Cost:** one small request per second during a long one.
