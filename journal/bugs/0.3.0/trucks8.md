# trucks8: a correction dropped a part of a delivery whose dispatch had not merged

A model tester found it.

- **How it showed.** Two offline tablets received 60 of 60 and 38 of 40. The second was a conflict, and was corrected before the dispatch of 100 merged. The row had 60, flagged, and 40 stayed in transit.
- **Cause.** A correction omitted each receipt that transit did not cover, if another receipt had its name.
- **Fix.** Under rules 6, the writer of the correction compares the conflict with that receipt, which the transit row still has whole. If both what they expected and what they received
  differ, the correction posts it as a further early receipt. The row keeps its flag.
- **Rejected option.** Refusing the correction until the dispatch merges: one missing dispatch would block its whole group.
- **Cost.** An early short receipt has a [record](shelves9.md) too.
- **Open.** The part is still omitted, with a flag, if the name has three receipts, or if both expected the same. Correct those after the dispatch has merged.
- **Tests.** `correction_before_the_dispatch_posts_another_part_and_omits_a_repetition`, `known_issue_a_correction_before_the_dispatch_omits_the_third_part`.
  `fault_tests/trucks/correction_drops_early_part_of_delivery.py` failed first.
