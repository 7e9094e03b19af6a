# shares5: a site that never had an item waited for its protection

A model tester found this regression of [D3](D3.md).

- **How it showed.** With stock at 150 camps and one laptop offline, the first delivery to a new site could not be issued.
- **Cause.** The sites that had the item were a mask of 52 bits, and 150 sites set nearly all of them.
- **Fix.** The `item.set` also records a 21-bit hash of each such site. With 150 sites, one new site in 14,000 still waits.
  A batch omits the hashes once it would exceed half the size limit of an entry.
- **Tests.** `fault_tests/escrow/new_site_waits_for_protection.py`, and `protection_does_not_wait_at_a_site_that_never_had_the_item`.
- **Cost.** 4 bytes per site in the entry and in one row. A claim at a site without a first grant searches that row.
