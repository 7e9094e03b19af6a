# reports7: An upgraded tablet's report omits the loss of a returned shipment

A model tester found it on 38096a34.

- **How it showed.** Its site index has the postings that 0.3.0 stored.
- **Cause.** Only hubs rebuild their index.
- **Fix.** Open. The omission leaves the index after 90 days. Downloading every site index again was rejected for now: during a rolling
  upgrade a hub of 0.3.0 would send the same postings, and a device without a link would stop extending its index.
- **Tests.** `upgraded_tablet_report_omits_loss.py`, expected to fail.
