# files20: A catalogue import saved `#N/A` as an escrow owner or a unit

A model tester found it on 2dee6307.

- **How it showed.** Protected issues then named the owner `#N/A`.
- **Cause.** Only some columns were checked for error values.
- **Fix.** `unit` and `escrow_owner` are checked too.
- **Tests.** `crates/kumo-documents/src/spreadsheet/import/tests.rs`: `catalogue_refuses_error_values_and_a_second_header`.
