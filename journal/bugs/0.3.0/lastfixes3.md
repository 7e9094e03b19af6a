# lastfixes3: the advice of `old_hub` made a merge reject confirmed writes

A model tester found this regression of the fixes on 1b8235ea.

- **How it showed.** A merge stopped before a raise, and advised removing a destroyed hub. Its confirmed issue then became `writer_revoked`: 100 units for a shelf of 70.
- **Cause.** A removal on the chosen chain precedes every merged write.
- **Fix.** The error advises a demotion, which keeps the `writer` role.
- **Tests.** `fault_tests/chain_recovery/old_hub_advice_rejects_merged_writes.py` follows the advice. It failed first.
- **Cost.** None.
