# console2: Six movement dialogs had no Time field

A model tester found it on f08ab6ee.

- **How it showed.** A late Accept, Cancel handoff, Return or Dispose was added to a count that included it: 139 for a shelf of 119.
- **Cause.** Each dialog listed the field by itself, and the fix of browser8 missed these. The count question lacked both handoff types.
- **Fix.** `createOperationButton` adds the field to every movement, by the table that the count question uses. That question reads a handoff's goods from its row.
- **Tests.** `crates/kumo-http/console/test/count_times.test.js`: "records a movement that a count includes" and "asks whether a recent count includes its goods".
