# ledger-11: correcting a conflict of version 1 gives wrong stock

A model tester found it on real processes. It stays open under rules version 2, which is frozen.

- **Cause.** Version 1 leaves no count stamp, and no record of an ended handoff.
- **Fix, in [rules version 3](../ledger-rules-3.md).** A legacy correction flags its rows. For an acceptance or cancellation that has only a name, the node that
  corrects the group finds the offer in history (`query/ended_offers.rs`), and records it in the `conflict.correct`.
- **Cost.** While such a conflict is open, each list of groups reads history from 200,000 entries before it.
- **Still open.** The conflict stays open, with no flag, if the offer is pruned or older, if the name had several routes, or after a plain `conflict.correct`. `known_issues.rs` has the last case.
- **Tests.** `correction_of_a_conflict_of_version_1_requests_recounts` in `merges.rs`, and `correction_leaves_an_acceptance_of_version_1_open_if_history_has_two_routes`.
