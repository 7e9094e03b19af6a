# console15: A waybill's receipt that lost to a return could not be recorded

A model tester found it on f08ab6ee.

- **How it showed.** Record the movement closed the conflict and changed nothing.
- **Cause.** The button that reverses a cancellation knew only the handoff types.
- **Fix.** It takes both types of receipt and both types of return.
- **Tests.** `crates/kumo-http/console/test/merged_results.test.js`: "that lost to a return can be recorded".
