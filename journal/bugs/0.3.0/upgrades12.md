# upgrades12: a protection does not wait at a site whose empty row was collected

A model tester found it on dbf69b5f.

- **How it shows.** An offline tablet knows of 100 units, which others then issue. Two periods later the empty row is collected, and the item becomes protected.
  Of the next delivery of 100, the offline tablet issues 100, and another its share of 50.
- **Cause.** A site waits only if the admin's view has a row of the item there. That view is the same as if the site had never had the item.
- **Options, judged by reading; none was built.** Waiting at every site was [shares5](shares5.md): one absent laptop stopped each first delivery.
  Keeping empty rows lets every view grow with history. Waiting at the sites of long-absent members needs their last contacts, which no view has.
- **Test.** `fault_tests/escrow/collected_row_skips_protection_wait.py` was an expected failure until [a later fix](../../ledger/site-escrow.md).
