# A command ignores its timeout while the node is silent

- **Found by** a model tester, comparing with 0dcaae3.
- **Symptom:** `write --wait --timeout-ms 120000` exited with 4 after 21 s of a 24 s pause.
- **Cause:** the probes of [clients-15](clients-15.md) ended every request.
- **Fix:** a failed probe ends a request only after its `timeout_ms`, or after the default of its `wait`.
- **Test:** `commands_wait_for_a_paused_node_as_long_as_their_timeout_asks`.
- **Cost:** a silent node is reported up to 16 s after that timeout.
