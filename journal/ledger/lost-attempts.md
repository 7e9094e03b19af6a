# Three retries that counted twice

After a wipe, a client's key that only the lost disk knew cannot be told from a new one. If a count has included the lost attempt, the retry subtracts its goods again.
The node sees the same entries and the same request in both executions, so it must flag both. Release 0.4.0 had three exceptions.

| Case | Cause | Fix | Cost |
| --- | --- | --- | --- |
| [A protected claim after a recount](../bugs/0.3.0/merges4.md) | Any flag stopped the row, so these claims set none. | It sets `requested`, under which the holders still spend their shares. | For 8 days after a wipe, on a row with a recent shortage, the owner needs a count before it refills or claims. A date or an issued key avoids that. |
| [Two counts before the raise](../bugs/0.3.0/imports3.md) | The precheck looked for them in counters that cover two periods. | It flags any counted row if the lost attempt may precede the raise. An issued key states its checkpoint count. For a client's key, the bound is the member's last log that was confirmed before the loss. | A wiped member without a confirmed write since the raise flags counted rows for 8 days. So does one whose logs are all retired. |
| [A count under a forgotten key](../bugs/0.3.0/retried-count.md) | Nobody had read the row's flag. | None. The count applies again and sets `possible_retry`, as the guarantees say. | |

- **Rejected.** Looking back over more periods for the raise. A period has no fixed duration, so a quiet fleet would get the needless flags of [clerks7](../bugs/0.3.0/clerks7.md) for years.
- **A wrong guess.** The first version took the logs that were confirmed before the end of the loss. The entry that ends a loss is one of them, so the node now stores the bound when it resumes.
- **A test was replaced.** `a_recount_without_a_variance_ends_the_flags_of_protected_claims` required no flag in the same state in which the expected failure required one.
  It now requires exactly `requested`.
- **Tests.** `a_retried_claim_whose_goods_have_left_flags_its_row_after_a_recount` and `fault_tests/retries/check_retry_around_raise.py ccrppw` were expected failures.
  `the_retry_of_a_count_under_a_forgotten_key_flags_its_row` passes without a change of the product.
