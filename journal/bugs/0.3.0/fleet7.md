# fleet7: After a waiver, the correction of a new conflict posted nothing to a counted row

A model tester found it on f08ab6ee.

- **How it showed.** The conflict closed, and the row kept a wrong balance with a flag.
- **Cause.** The fix of [aged2](aged2.md) omitted open conflicts, because a reconcile must predict a correction, and no row
  had the conflict's checkpoint count.
- **Fix.** Under rules 6, a conflict that follows the gaps of its period gets an `F` row with that count. Decisions, the
  reconcile's prediction and the start of a protection all read it, so they agree without history. Recording the fact in the
  correction would have failed on a pruned device without a link.
- **Tests.** `correction_posts_to_a_counted_row_only_if_its_conflict_follows_every_gap`, `waiver_disables_corrections.py` and
  `reconcile_predicts_correction_after_waiver.py`.
- **Cost and limits.** One row of about 30 bytes for each such conflict, for up to two periods. A conflict that rules 5
  rejected has none, and stays outdated.
