# shelves4: removing a requester of shares flagged no row

A model tester found it.

- **How it showed.** In a fleet of 66 unlimited devices, 150 of 100 units were issued.
- **Cause.** `find_former_device` did not read the request of a removed device.
- **Fix.** It reads that request.
- **Tests.** `removal_of_a_requester_that_lacks_the_protection_flags_the_row` in the ledger tests, and `fault_tests/escrow/removed_requester_leaves_no_flag.py`.
- **Cost.** None.
