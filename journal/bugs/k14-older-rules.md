# K14: a retry after a wipe counts twice under older rules and in other applications

- **Found in** the project's records, and by a model tester with an embedded node.
- **Cause:** only ledger rules 3 and 4 put the idempotency key into entries. Otherwise its only copy was on the lost disk.
- **Fix:** [the engine records and checks requests](../replication/retries.md), under every rules version.
- **Tests:** `a_retry_after_a_wipe_counts_once_with_either_kind_of_key` and `a_wiped_device_reloads_the_keys_that_views_have_forgotten`.
- **A first attempt that an earlier release saved without its key:** see [raise-5](raise-5.md).
