# scale-3: `choose-chain` confirmed an issue before the delivery that it had seen

- **Found by:** A model tester, on real processes.
- **Symptom:** The issue was rejected as `insufficient_stock`.
- **Cause:** The abandoned hub had staged the issue without its dependency, and the merge confirmed every unconfirmed
  entry of a bundle.
- **Fix:** The merge withholds such entries with a warning, and `follow` refuses until they are on the chosen chain.
  They get there when their writer reconnects, or with a bundle that has the dependency.
- **Test:** `a_write_that_follows_a_missing_entry_is_merged_only_if_that_is_allowed`.
- **Cost:** The operator may have to repeat the merge, or pass `--allow-missing`.
