# core4, K29: A removed hub never learned the outcomes of its last writes

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Its receipts stayed `tentative`. So did those of a device that had imported its removal, and an admin without `writer` got `pending` for its own removal.
- **Cause:** A node whose chain showed the revocation discarded the whole answer, with its outcomes. Hubs answered only former writers.
- **Fix:** Such a node stores the outcomes without the revocation. Hubs also answer former admins.
- **Tests:** `a_removed_member_whose_chain_shows_the_loss_of_its_role_learns_its_outcomes` and `an_admin_without_the_writer_role_learns_of_its_own_removal`.
- **Cost:** None.
- **No fix for the rest of K29:** A removed node's `confirmed` receipts are true, but lie past its confirmed length, and its view can differ. Take two executions that differ only in another member's entry after the removal. The node may not receive that entry, so it has the same view in both, while the hubs' views differ. Sending it the checkpoints would give a removed key the data.
