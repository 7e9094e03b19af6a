# manual-6: the recipe for lost writes counts intact ones twice

- **Found by** a model tester, following the manual on real processes.
- **Symptom:** three intact issues behind a damaged entry were in no history, and their receipts were `not_found`. The operator entered them
  again. A neighbour then supplied the damaged entry, and both sets applied.
- **Cause:** nothing told detached writes from lost ones.
- **Fix:** their receipts are `entry_detached`. The status lists their ids, and says, like the recipe, to look for a copy of the damaged entry first.
- **Test:** `a_write_behind_a_damaged_one_is_detached_until_a_neighbour_supplies_that`. It replaces the tester's script, which follows the old recipe.
- **Limit:** a write that is entered again against that advice is another write.
