# trucks6: A retry after a wipe subtracted goods that a count already included

- **Found by:** A model tester.
- **How it showed:** A tablet saved issues of 10 and 20, and was wiped before it synchronized. A count found the true 70. The client then retried both, and the row was 40 with no flag.
  The same happened with a client's keys, after a restore with an offline retry, and after a crash between the issue of a key and its write.
- **Cause:** The retry is a new entry with the retry's time, so the rules and the reconciler placed it after the count. The first attempt's time is on no disk.
- **Fix:** The node tells the ledger when a write may repeat a lost attempt: always for a key that an earlier process issued, and for a client's key during the 8 days after a loss.
  An undated movement then flags its row if a count that its node shows may include it. It also carries a mark, so that the reconciler keeps the flag of a count that it had not seen.
  An undated count without a form is stale. All of this needs rules 6.
- **Rejected:** Flagging every such movement on a counted row. After a wipe, no recount would have cleared a row for 8 days. A count after the loss therefore matters only by its variance.
- **Cost:** A new write under a client's key cannot be told from a retry. After a loss, it flags once each row that has a variance or several counts, and again after each count that
  finds a shortage of at least its size. The reconciler leaves the rows flagged in which such a write was concurrent with a count.
- **What remains:** A client that retries its own key only after two counts, the second of them after the node's return, or after 8 days, has recorded late. The
  rules see only the last count's variance. Reports date a retry by its own time.
- **Also fixed:** The refusal to reverse a `duplicate` said that the entry "has no effect on stock any more", although the other attempt counts. It now says to reverse that attempt.
- **Tests:** `fault_tests/retries/retry_after_wipe_repeats_counted_issue.py`, also with `--client-keys`, `--restore` and `--crash`; `a_retry_of_a_lost_attempt_flags_a_row_whose_count_may_include_it`,
  `the_refusal_to_reverse_a_duplicate_names_the_other_attempt`.
