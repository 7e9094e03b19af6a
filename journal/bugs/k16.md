# K16: a guaranteed issue is rejected (partly fixed)

Found in the project's records. It stays open under rules version 2, which is frozen.

- **Cause.** It needed the reservation to be open at its position.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md).** Each reservation keeps its holder's quota, and an issue within that applies after an admin's
  release, also from a legacy backlog. After a restore, an issue beyond the quota applies if unreserved stock covers the excess, and is otherwise a conflict.
- **Failed attempt.** The first fix trusted the writer's claim that the issue was covered, so any stolen key could take any reserved goods.
- **No fix for a removal or demotion.** An honest offline issue and one that a thief signs after the removal are the same bytes, and a removed key is promised to
  change nothing. The offline device cannot know of the removal, so it cannot withhold the receipt either. The issue becomes a conflict that names its goods,
  and a member's correction records them.
- **No fix in the admin's precheck.** Refusing to remove or demote a holder would keep a stolen device enrolled. Asking for a release first does not help:
  the offline holder sees neither change, and still gives a `guaranteed` receipt.
- **Tests.** `guaranteed_issue_applies_after_a_release` in `merges.rs`. `restored_holder_takes_no_goods_of_another_reservation`,
  `legacy_guaranteed_issue_applies_after_a_raise_and_a_release` and `guaranteed_issue_of_a_removed_writer_is_a_conflict_with_its_goods` in `ambiguities.rs`.

## Rules version 5

- **A rejected guaranteed issue flags its row.** The hub cannot distinguish these executions: a device issues 8 offline and is then removed or demoted; or it
  is removed or demoted, and its key then signs the same issue with the same heads and timestamp. The second must change no quantity, so neither does. But
  the client of the first checks no conflicts, and the row showed goods that had left. Test: `guaranteed_issue_of_a_revoked_writer_flags_its_row`.
- **Rejected option: apply what the reservation still covers.** With automatic escrow, a stolen tablet could then empty its shares after its removal.
- **A stale count took reserved goods in two ways.** The precheck compared `counted` with the reservations, although a stale count adds
  `counted - observed_quantity`. It also exempted every flagged row, and a stale count sets a flag. It now checks the resulting balance, and exempts only
  the exact recount of a row with a cause that no client can request. Test: `stale_count_takes_no_reserved_goods`.
