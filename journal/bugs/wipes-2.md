# wipes-2: a restored hub carried another chain's write to the majority

- **Found by:** A model tester, on real processes.
- **Symptom:** An issue was confirmed as `insufficient_stock`, ahead of the receipt that it had seen.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  The hub staged the write of a device that extended its old chain, and then downloaded the other chain.
- **Fix:** The exclusion is reverted. A lost link had the same effect, which [k24](k24.md) now prevents too.
- **Test:** `a_node_that_is_behind_both_chains_carries_no_write_between_them`.
- **Cost:** manual-10 needed another fix.
