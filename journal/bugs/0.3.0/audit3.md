# audit3: The retry of a write that only an offline peer had was "nothing was saved"

- **Found by:** A model tester.
- **How it showed:** Once the wiped node had reached a hub.
- **Cause:** `possibly_saved` ended with the linked peers' answers.
- **Fix:** The refusal of a key that the node issued before its last loss always has it.
- **The two executions:** A client's key has no date. The retry of a write that only an unreachable peer has, and a new write with that key, are the same request to the same node.
- **Test:** `fault_tests/retries/retry_of_write_at_offline_peer_is_refused.py`
