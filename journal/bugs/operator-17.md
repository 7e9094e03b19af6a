# operator-17: a new node did not report a takeover

- **Found by:** A model tester.
- **Symptom:** It reported only that no peer is reachable.
- **Cause:** Faults were recorded for known members only, and an empty node knows none of the new hubs.
- **Fix:** A node without a view records an unaccepted takeover from any peer.
- **Test:** `a_node_without_checkpoints_reports_an_unaccepted_takeover`.
- **Cost:** A non-member can cause that line in the status of such a node.
