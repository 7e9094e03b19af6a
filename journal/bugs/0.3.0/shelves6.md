# shelves6: A new key of a reused name gets a site limit that was replaced

- Found by: a model tester.
- How it shows: `member.set_sites` north before the enrolment; move the tablet to south; remove it; add a new key under
  that name. It may use only north. By reading, every limit from rules 5 returns in the same way, also one that was
  lifted.
- Cause: crates/kumo-ledger/src/rows/site_limits.rs `encode_with` keeps the limit of the name when it stores that of a
  key, and `find_limit` falls back to it.
- Script: `fault_tests/shelves/new_key_gets_replaced_site_limit.py`
- Status: open
