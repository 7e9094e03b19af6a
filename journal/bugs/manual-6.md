# manual-6: the recipe for lost writes counts intact ones twice

- **Found by** a model tester, following the manual on real processes.
- **Symptom:** three intact issues behind a damaged entry were in no history, and their receipts were `not_found`. The operator entered them
  again. A neighbour then supplied the damaged entry, and both sets applied.
- **Cause:** nothing told detached writes from lost ones, and they could not be recovered.
- **Fix:** their receipts are `entry_detached`. The status and the recipe say to recover them first, which [K5](k5.md) makes possible.
- **Test:** `a_waiver_confirms_the_intact_write_behind_a_damaged_one_under_a_new_id`. It replaces the tester's script, which follows the old recipe.
- **Limit:** a write that is entered again against that advice is another write.
