# operators6: a damaged hub spent protected stock twice if other hubs had replaced its lost checkpoints

A model tester found it. It needs data loss on a majority of the hubs. Release 0.3.0 has it too.

- **How it showed.** Damage took the owner hub's checkpoints with an issue of all 100 units, and the other two hubs were restored. With `trust-disk` on the owner last, it issued 50 more, with no flag.
- **Cause.** The fix of [escrow1](escrow1.md) relied on the command. Two trusted hubs end the third one's loss without it, and the node compared only the length of the chain.
- **Fix.** A node treats damage as a restore once it sees that other checkpoints have the lost indexes. Either its barrier is confirmed in a shorter chain than it had,
  or the chain has another term at its former end. The record `T` has that term.
- **Rejected.** The barrier alone misses hubs that confirm a longer chain while the damaged one is down. Treating all lost checkpoints as a restore would flag rows after every ordinary repair.
- **Cost.** One WAL record for each term. If the WAL is damaged too, or 0.3.0 last ran on the disk, the term at the former end is unknown, so a longer chain can go unnoticed.
- **Tests.** `fault_tests/escrow/last_damaged_hub_spends_stock_twice.py` and `replaced_checkpoints_spend_stock_twice.py`. The second one's control requires no flag after a repair.
