# goods17: the margin of a date ignored a confirmed clock's error

A model tester found it on 2dee6307.

- **How it showed.** 100 instead of 70, with no flag.
- **Cause.** One comparison used 10 minutes instead of 13.
- **Fix.** It uses the common margin.
- **Tests.** `late_decisions.rs` in the ledger tests: `margin_of_a_date_includes_the_error_of_a_confirmed_clock`.
