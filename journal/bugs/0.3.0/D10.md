# D10: protected stock whose issue a wipe had destroyed was spendable again, with no flag

A model found it among the exceptions that release 0.3.0 documents.

- **How it showed.** A device issued part of its share offline, was restored, caught up, and had its whole share again.
- **Cause.** The end of the catch-up restored every right that the hubs knew of.
- **Fix.** The node stores the checkpoint count at which a restore, or an acknowledged loss, ended. Earlier grants to it are obsolete,
  as after regaining the writer role. It returns those shares and renews those escrows, and under rules 6 both flag their rows. Named
  reservations now store their count too. A node that may lack its writes plans nothing.
- **Tests.** `protected_stock.rs` in the interface tests: `share_whose_issue_a_restore_destroyed_is_not_spent_again`.
  [The model](../../testing/escrow-model.md).
- **Later fixes.** If the protection was off at that time, neither flagged its row, and a new protection shared the units again. Both flag it:
  `share_that_a_restore_made_obsolete_flags_its_row_while_the_protection_is_off`, `restored_owner_flags_stock_whose_protection_is_off`.
  See also [storage2](storage2.md), [storage3](storage3.md) and [storage9](storage9.md).
- **Cost and limits.** One storage record. After every restore, also one that lost nothing, the device gets no share until its rows
  are counted. Open: rules 5 set no flag, and their named reservations stay usable. An acknowledged loss missed a grant that carries the
  node's present checkpoint count, until [storage5](storage5.md).
