# files14: `--date-order ymd` was ignored with a month's name

A model tester found it on 2dee6307.

- **How it showed.** `27-JUL-31` became 2031-07-27.
- **Cause.** The name was matched before the order.
- **Fix.** An explicit `ymd` applies to such dates.
- **Tests.** The unit tests of `crates/kumo-documents/src/spreadsheet/date.rs`.
