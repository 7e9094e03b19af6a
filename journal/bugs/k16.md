# K16: a guaranteed issue is rejected (partly fixed)

Found in the project's records. It stays open under rules version 2, which is frozen.

- **Cause.** It needed the reservation to be open at its position.
- **Fix, in [rules version 3](../ledger-rules-3.md).** Each reservation keeps its holder's quota, and an issue within that applies after an admin's
  release, also from a legacy backlog. After a restore, an issue beyond the quota applies if unreserved stock covers the excess, and is otherwise a conflict.
- **Failed attempt.** The first fix trusted the writer's claim that the issue was covered, so any stolen key could take any reserved goods.
- **No fix for a removal or demotion.** An honest offline issue and one that a thief signs after the removal are the same bytes, and a removed key is promised to
  change nothing. The offline device cannot know of the removal, so it cannot withhold the receipt either. The issue becomes a conflict that names its goods,
  and a member's correction records them.
- **No fix in the admin's precheck.** Refusing to remove or demote a holder would keep a stolen device enrolled. Asking for a release first does not help:
  the offline holder sees neither change, and still gives a `guaranteed` receipt.
- **Tests.** `guaranteed_issue_applies_after_a_release` in `merges.rs`. `restored_holder_takes_no_goods_of_another_reservation`,
  `legacy_guaranteed_issue_applies_after_a_raise_and_a_release` and `guaranteed_issue_of_a_removed_writer_is_a_conflict_with_its_goods` in `ambiguities.rs`.
