# browser37: The default filter and the search hid rows, and held stock could not leave

A model tester found it on 2dee6307.

- **How it showed.** Fleet had no hubs, and Losses lacked the sender's. Handoffs did not find a paper number. A held row had no disposal and no return.
- **Cause.** Every page started with the device's site. A handoff's search ignored `waybill`. Only expired lots had **Dispose**, and a hold refuses every claim.
- **Fix.** Fleet, Losses and Conflicts start with all sites. The search matches the number, which the row shows. A held row has **Dispose** and **Return**; the latter is a completed offer that is saved despite `lot_held`.
- **Tests.** `crates/kumo-http/console/test/sites.test.js`: "the device's own site hides no hub, loss or conflict". `crates/kumo-http/console/test/deliveries.test.js`: "a search finds a shipment by its paper number" and "held stock can be disposed of and returned".
- **Cost and limits.** A held lot's disposal has the reason `damaged`, so that reports count it as disposed.
