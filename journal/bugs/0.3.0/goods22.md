# goods22: a dated count overwrote an idle row

A model tester found it on 2dee6307.

- **How it showed.** 100 instead of 70, with no flag.
- **Cause.** The counters cover only two periods.
- **Fix.** A late count without an `instance` flags a row that has stock, and any row after the first two periods.
- **Tests.** `late_decisions.rs` in the ledger tests: `dated_count_of_an_idle_row_flags_it`.
- **Cost and limits.** Under rules 5 the row is flagged, and not reconciled. See [files6](files6.md).
