# shelves1: a wiped device ended the wait after a protection

A model tester found it.

- **How it showed.** Its lost issues were granted as shares, with no flag.
- **Cause.** `plan_acknowledgements` ignored the loss.
- **Fix.** Before its acknowledgement, a node with a loss after the protection requests a recount of the rows that wait for it.
- **Tests.** `device_that_loses_data_before_its_acknowledgement_flags_the_row` in the ledger tests, and `fault_tests/escrow/wiped_device_acknowledges_protection.py`.
- **Cost.** A count after such a loss.
- **Later fix.** A device that had also been moved flagged no row of its former site, although a recount request applies at every site:
  `moved_device_that_loses_data_before_its_acknowledgement_flags_its_former_site`.
