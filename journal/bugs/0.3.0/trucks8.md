# trucks8: a correction dropped a part of a delivery whose dispatch had not merged

A model tester found it.

- **How it showed.** Two offline tablets received 60 of 60 and 38 of 40. The second was a conflict, and was corrected before the dispatch of 100 merged. The row had 60, flagged, and 40 stayed in transit.
- **Cause.** A correction omitted each receipt that transit did not cover, if another receipt had its name.
- **Fix.** Under rules 6, the writer of the correction compares the conflict with that receipt, which the transit row still has whole. If both what they expected and what they received
  differ, the correction posts it as a further early receipt. The row keeps its flag.
- **Rejected option.** Refusing the correction until the dispatch merges: one missing dispatch would block its whole group.
- **Cost.** An early short receipt has a [record](shelves9.md) too.
- **Three or more parts.** The receipt row records whether two receipts have had a common digest. If none have, a correction posts each further part that differs from the sum of the posted ones.
- **Open.** A part is still omitted, with a flag, if two expected the same. Before the dispatch, 50 of 50 and 48 of 50 are either two parts of 100, or two reports of one delivery of 50.
  The entries are the same. Correct those after the dispatch has merged.
- **Tests.** `correction_before_the_dispatch_posts_another_part_and_omits_a_repetition`, `corrections_before_the_dispatch_post_three_parts_and_omit_a_repetition`,
  `known_issue_a_correction_before_the_dispatch_omits_a_part_that_expected_the_same`.
  `fault_tests/shipments/correction_drops_early_part_of_delivery.py` failed first.
