# K62: An own write that a snapshot skipped has no receipt without a hub (D25)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open after one attempt. The answer is a 503, never a wrong outcome.
- **The two executions:** The write was applied in one execution. In the other it was rejected, and later entries led to the same rows. A device that has only the snapshot has the same data in both.
- **Failed attempt:** `delay_installation` kept the old view for as long as the device had no route to a hub. In the expected-failure test, the device then stayed at 1 entry while its linked neighbour had 161.
  It would issue goods that its camp has already issued, for the whole outage, to avoid one 503. The other 18 tests of `fast_forward.rs` passed.
- **Not tried:** Answering with the last tentative receipt: its position would be below `confirmed_length`, which a client may take as final. A relay could fetch the signed outcomes of its absent devices
  before it prunes. That needs a new message and a store, and fails if the device meets another relay.
- **Test:** `known_issue_an_own_write_that_every_reachable_node_has_pruned_has_no_receipt`
