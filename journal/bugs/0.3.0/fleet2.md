# fleet2: `choose-chain` reverted a demotion of the chosen chain

A model tester found it on f08ab6ee.

- **How it showed.** A reader became an admin by the merge of a pruned device's bundle.
- **Cause.** A checkpoint count of the lost chain was compared with the marker indexes of the chosen one. A merge packs many
  checkpoints into one, so merged entries had counts above every marker, and were taken as proof of a shared prefix.
- **Fix.** An entry is no proof if the chosen chain last changed its log at an index below the entry's count. Together with
  the earlier test, that excludes every log whose last change is a merge. `recover follow` uses the same function.
- **Tests.** `entries_that_were_merged_into_a_shorter_chain_show_no_shared_checkpoint`, and `merge_reverts_demotion.py`.
- **Cost and limits.** None.
