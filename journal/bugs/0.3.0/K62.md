# K62: An own write that a snapshot skipped has no receipt without a hub (D25)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open. The answer is a 503, never a wrong outcome.
- **The two executions:** The write was applied in one execution. In the other it was rejected, and later entries led to the same rows. A device that has only the snapshot has the same data in both.
- **What was considered:** Keeping the old view cuts the device off from its camp. A relay could fetch the signed outcomes of its absent devices before it prunes. That was not built.
- **Test:** `known_issue_an_own_write_that_every_reachable_node_has_pruned_has_no_receipt`
