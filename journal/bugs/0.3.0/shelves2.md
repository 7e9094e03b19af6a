# shelves2: a protection did not wait for a device that its admin had not seen

A model tester found it.

- **How it showed.** 150 of 100 units were issued.
- **Cause.** The checkpoint count of the protection's writer was taken for that of its confirmation.
- **Fix.** The row stores the period of the entry's position. Only a member that is enrolled in a later period is exempt. Acknowledgements belong to a key, so a namesake's does not count.
- **Tests.** `protection_waits_for_a_device_that_its_writer_had_not_seen` in the ledger tests, and `fault_tests/escrow/late_protection_ignores_new_device.py`.
- **Cost.** Each new device writes one acknowledgement per protection of existing stock. A first grant also waits for it within that period, and its removal without one flags the rows.
- **Later fix.** The wait ended if such a device was also moved. The owner now reads its site limit from before the move:
  `protection_waits_for_a_moved_device_that_its_writer_had_not_seen`.
