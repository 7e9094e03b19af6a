# clerks9: A retried count overwrote later movements after a wipe

- **Found by:** A model tester.
- **How it showed:** A count without `observed_quantity` was lost in a wipe, and retried 20 minutes after the tablet's return. It undid an issue of 30, with no flag.
- **Cause:** Such a count was taken for a possible retry for only 10 minutes, so that a recount could clear a flag.
- **Fix:** For the 8 days of a movement, it is stale if it changes its row. One that finds no variance still clears a flag.
- **Cost:** In that time, such a count under a client's key needs a second one if it finds a variance.
- **Tests:** `a_late_retry_of_a_lost_count_flags_its_row_until_a_count_finds_no_variance`, which failed first, and `fault_tests/retries/retried_count_overwrites_later_issue.py`.
