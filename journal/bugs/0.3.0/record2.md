# record2: A removed key's rejected issue draws on the share of its replacement

A model tester found it on 9143f610.

- **How it showed.** A lost `tablet-7` was replaced under the same name. The replacement got 50 of 100 protected units, and went
  offline. The old tablet turned up, issued 50 and uploaded that. The merge rejected the issue, and deleted the replacement's share.
  After a correct count of 50, a third tablet issued 25 and the replacement 50, both as `guaranteed`. If the replacement has another
  name, the third tablet deducts the deficit, and the total is 50. docs/ledger.md promises that only a share's holder reduces it.
- **Cause.** `withdraw_rejected_outflow` in `crates/kumo-ledger/src/rules/movement.rs` calls `draw_share`, which finds the share by
  the writer's name. It does not check that the share was granted to the writer's key.
- **Script.** `fault_tests/escrow/removed_key_draws_namesake_share.py`.
- **Fix.** Under rules 6, a removed key's rejected outflow draws no reservation that was granted after the checkpoints it had seen. The script tests it.
