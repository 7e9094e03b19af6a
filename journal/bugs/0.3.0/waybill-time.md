# waybill-time: A paper waybill that was entered after a count counted twice

A model found it.

- **How it showed.** A count included the goods of a waybill. `kumo waybill send` or `receive` then moved them again.
- **Cause.** Neither command could state `occurred_at`.
- **Fix.** Both have `--occurred-at`. A retry of a receipt must have the same time.
- **Test.** `a_waybill_that_is_entered_after_a_count_with_its_time_counts_once`. The earlier program refuses the option.
