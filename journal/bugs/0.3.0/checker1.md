# checker1: A holder that a merge makes the escrow owner does not draw on its share

- **Found by:** A model tester, in a short record of `fault_tests/promise_check`, on a build with rules 6.
- **Promise:** Outflows draw on shares without naming them ([ledger.md](../../../docs/ledger.md#escrow)).
- **How it shows:** An offline tablet has an unconfirmed share of 30, and issues 10. Meanwhile the owner issues the other 30, and transfers the escrow to the tablet. The merge rejects the issue as `insufficient_stock`, although 30 units are on hand and reserved for the tablet. The row is flagged, so it needs a count.
- **Cause:** `withdraw_stock` in `kumo-ledger/src/rules/movement.rs` draws on a share only if the writer is not the owner at the entry's position. An owner claims unreserved stock, which excludes its own share.
- **Script:** `fault_tests/record/new_owner_ignores_own_share.py`
- **Open:** No fix was attempted. The promise check counts it under `OWNER_CLAIM`.
