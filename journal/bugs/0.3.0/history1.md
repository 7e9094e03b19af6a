# history1: outdated decisions posted nothing to a row that was never counted

A model tester found it on 2dee6307.

- **How it showed.** 1,000 instead of 100, flagged.
- **Cause.** A new row's `count_period` read as a missed count.
- **Fix.** Under rules 6 a repost is skipped only for a count that the row records. Otherwise it posts, and asks for a reconcile.
- **Tests.** `late_decisions.rs` in the ledger tests: `outdated_amendment_of_an_uncounted_row_posts`.
