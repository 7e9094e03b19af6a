# shelves6: a new key got a site limit that had been replaced

A model tester found it.

- **How it showed.** A replacement tablet was limited to the first site of its name.
- **Cause.** `encode_with` kept the limit of the name.
- **Fix.** A key's limit replaces that of the name, unless it is an invitation's.
- **Tests.** `new_key_gets_no_replaced_limit_of_its_name` in the ledger tests, and `fault_tests/access/new_key_gets_replaced_site_limit.py`.
- **Cost.** None.
