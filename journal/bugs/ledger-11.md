# ledger-11: correcting a conflict of version 1 gives wrong stock

A model tester found it on real processes. It stays open under rules version 2, which is frozen.

- **Cause.** Version 1 leaves no count stamp, and no record of an ended handoff.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md).** A legacy correction flags its rows. For an acceptance or cancellation that has only a name, the node that
  corrects the group finds the offer in history (`query/ended_offers.rs`), and records it in the `conflict.correct`.
- **Cost.** While such a conflict is open, each list of groups reads history from 200,000 entries before it.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** A plain `conflict.correct` through the API gets the offer too. If the name had several routes, the correction flags the last 32.
  Tests: `a_plain_correction_finds_the_offer_of_a_version_1_acceptance_in_history`, and `correction_of_a_version_1_acceptance_flags_every_route_of_its_name`.
- **Limit.** The conflict stays open, with no flag, if the node's history lacks the offer or it is older. No row then names the goods.
- **Tests.** `correction_of_a_conflict_of_version_1_requests_recounts` in `merges.rs`, and `correction_leaves_an_acceptance_of_version_1_open_if_history_has_two_routes`.
  `known_issue_an_acceptance_of_version_1_is_not_corrected_without_its_offer_in_history` shows the limit.
