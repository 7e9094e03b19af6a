# storage9: a share of a merged chain never became obsolete

A model tester found it on real processes.

- **How it showed.** A share of checkpoint 200 was merged into a chain of 11. Its holder issued it, was wiped, and issued it again as `guaranteed`.
- **Cause.** The grant stored the checkpoint count of the abandoned chain, which exceeded that of the loss.
- **Fix.** Under rules 6, a reservation or an escrow of a checkpoint with a gap stores 0.
- **Rejected on paper.** Taking a count above the chain's for obsolete, which ends once the chain has grown.
- **Tests.** `protected_rows.rs` in the ledger tests: `grant_of_a_longer_merged_chain_is_obsolete_after_a_loss`.
  `fault_tests/escrow/merged_share_is_spent_twice_after_wipe.py`.
- **Cost.** Holders return the shares that a merge or a waiver has confirmed, and their rows need a count.
