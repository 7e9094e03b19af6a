# browser1: two offline tablets each received a part of one waybill, and one part was lost

A model tester found it on 2dee6307.

- **How it showed.** Of 100 and 40, one tablet received 60 and 40 as a part, and the other 40 and 0 as the rest. The second to merge was a conflict, and its correction changed nothing.
- **Cause.** The last part expects all that its writer saw in transit, so transit does not cover both receipts.
- **Fix.** A group's correction looks for the receipts that the conflict missed. If their goods differ and fit the dispatch together, it first amends the excess `expected`. The preview runs the same operations through the writer's preparation. This needs no new rules.
- **Rejected option.** Taking the missing part from the loss row inside the rules. That row sums all shipments, so an old loss would let a true repetition post.
- **Cost.** A history scan of up to 2^20 entries for such a conflict, also when groups are listed.
- **No fix is possible for equal parts.** Of 100, each tablet records 50, one as a part and one as the rest. Either 100 arrived, or 50 arrived and both recorded those.
  The entries are the same, so the correction omits the second and flags the row.
  `known_issue_two_equal_parts_of_a_delivery_are_taken_for_a_repetition` shows it.
- **A client's own `conflict.correct`** omitted a different part too. Its node now drafts the same amendments, and saves them in one batch with it, unless the request has an amendment.
  `correction_of_one_conflict_counts_both_parts_of_a_delivery` failed first.
- **Before the dispatch has merged,** see [trucks8](trucks8.md).
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `correction_counts_both_parts_of_a_delivery_in_either_order`, `correction_omits_a_repeated_short_receipt_and_one_that_exceeds_the_dispatch`.
  `crates/kumo-http/console/test/deliveries.test.js`: "the correction of two devices' parts of one delivery counts both".
