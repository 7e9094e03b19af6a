# browser34: A report, a stocktake's review and a count's conflict said false things

A model tester found it on 2dee6307.

- **How it showed.** A connected device warned of the hubs' work. A review said "1 lots are skipped" and "No figure differs". Two counts offered **Record the movement**.
- **Cause.** A device has a link to one hub at most. The review's empty text ignored skipped lots. A preview also lists rows that only need a recount.
- **Fix.** A device with a quorum names no hub, and says that only a hub sees a hub that is cut off. The review tells how to change a skipped figure. The button needs a movement or a changed figure.
- **Tests.** `crates/kumo-http/console/test/sites.test.js`: "a report and a trace warn of the hubs' work only while the device is offline". `crates/kumo-http/console/test/stocktakes.test.js`: "the review of a skipped figure ..." and "the conflict of two counts offers no movement".
- **Cost and limits.** `unsynchronized_writers` still lists every writer that the node has no contact with, because a hub that is cut off may have work.
