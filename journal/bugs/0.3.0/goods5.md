# goods5: `before_count` dropped the lines of uncounted rows

A model tester found it on 2dee6307.

- **How it showed.** 30 beans entered transit without leaving the depot.
- **Cause.** The site's postings were all zeroed.
- **Fix.** The precheck refuses an uncounted row. Under rules 6 the entry also flags a row whose last variance cannot contain the
  movement.
- **Tests.** `late_decisions.rs` in the ledger tests: `before_count_needs_a_count_that_may_include_the_movement`.
