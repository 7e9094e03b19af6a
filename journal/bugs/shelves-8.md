# shelves-8: two counts take reserved goods

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause.** A refused count flags the row, a flagged row accepts a count below its reservations, and a holder cannot draw more than is on hand.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** The row records that only a refusal permitted the count. The count applies, but holders can still draw, which flags the row again. A conflict or an admin's count ends that.
- **Rejected.** Refusing the second count would leave an honest writer with a flag that it cannot clear, which is [shelves-5](shelves-5.md).
- **Limit.** A writer can still cause a conflict or a stale count on purpose, as under version 2. Such a row is promised to take any exact count.
- **Test.** `repeated_counts_take_reserved_goods_only_if_an_admin_writes_them`.
  `known_issue_a_count_takes_reserved_goods_after_a_stale_count_of_its_writer` shows the limit.
