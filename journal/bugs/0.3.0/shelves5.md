# shelves5: a change of a site's holders ended the wait after a protection

A model tester found it.

- **How it showed.** 200 of 100 units were issued after a move or an enrolment.
- **Cause.** `find_obstacle` checked only the present holders.
- **Fix.** It also waits for the holders at the start of the protection. Rules 6 keep each site limit that is replaced after a protection of existing stock.
- **Tests.** `protection_waits_for_a_device_that_has_stopped_being_a_holder` in the ledger tests, and `fault_tests/escrow/changed_holders_end_protection_wait.py`.
- **Cost.** One record per changed member and protection, and one more pass over the members until a site's first grant.
