# browser36: Clerks saw the node's raw messages

A model tester found it on 2dee6307.

- **How it showed.** Refusals read "Not saved: nothing was saved:", and named `precheck=false`.
- **Cause.** `describeReason` passed the message on unchanged.
- **Fix.** It drops that prefix, and the `precheck=false` advice for a shipment code.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a mistyped shipment code is reported as such, ...".
- **Second fix.** `describeMessage` removes advice for programs, writes lists as text and localizes times in every message of the node. "the refusal of a repeated receipt ..." in `crates/kumo-http/console/test/deliveries.test.js`, and "the messages about a file ..." in `crates/kumo-http/console/test/stocktakes.test.js`.
