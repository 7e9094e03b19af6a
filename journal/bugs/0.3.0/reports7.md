# reports7: An upgraded tablet's report omits the loss of a returned shipment

A model tester found it on 38096a34.

- **How it showed.** Its site index has the postings that 0.3.0 stored.
- **Cause.** Only hubs rebuilt their index.
- **Fix.** A site index without the revision file is outdated. The device then prefers its own history or a hub, and downloads a replacement
  while the old index keeps growing. A hub of 0.3.0 fails that download's query, and its other pages make the index outdated again.
- **Rejected.** Replacing only the indexes of sites with a loss row: an acknowledgment can empty that row, and other postings changed too.
  Refusing an outdated index would take every offline tablet's reports at its upgrade.
- **Tests.** `upgraded_tablet_report_omits_loss.py` and `upgraded_tablet_keeps_outdated_index.py`. Both failed first.
- **Cost and limits.** Each device downloads its index once more. `kumo join` may wait its full 15 s at a hub of 0.3.0. A device that has pruned its
  history gives the old figure until it has reached an upgraded hub, since it has no record of that loss.
- **Expected failure.** `fault_tests/reports/pruned_device_report_omits_loss.py` shows what remains.
