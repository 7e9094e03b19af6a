# K57: A node that must replay a damaged checkpoint has no view (D36)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open. No fix was attempted for its writes.
- **The two executions:** The lost checkpoint has an issue of 5 in one execution, and of 7 in the other. The remaining data is equal, so no view is right in both.
- **What was considered:** Such a node could accept writes without a view. Each entry records counters of the rows that its writer saw, and the ledger reads their absence as a stale or an earlier write, so that needs a new form of operation.
- **Test:** `known_issue_an_offline_device_that_must_replay_a_lost_checkpoint_has_no_view`, `known_issue_an_only_hub_that_must_replay_a_lost_checkpoint_has_no_view`
- **A shorter chain, on paper:** The start could set aside the segments from the damaged checkpoint on, as it does after a damaged header. The view would then omit confirmed
  issues that the device has shown, and it would issue those goods again. In both tests the damaged segment also has the node's enrolment or first writes. No code was written.
