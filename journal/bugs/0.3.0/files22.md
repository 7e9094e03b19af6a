# files22: A report's date with a two-digit year gave an empty report

A model tester found it on 2dee6307.

- **How it showed.** `27-01-10` was read as a date in the year 27.
- **Cause.** The parser takes years of fewer digits.
- **Fix.** Such a date is refused.
- **Tests.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `a_report_refuses_a_date_with_a_two_digit_year`.
