# browser-4: The correction of a pruned conflict hid competitors

A model tester found it. A device that stored a conflict and its winner answered 410 `pruned`.

**Cause.** Loading the corrected conflict failed with `Pruned`, which the search took for the end of history.

**Fix.** The conflict's tombstone gives its stock rows. The answer is a 410 only if nothing was found and the conflict also names a row that is not stock.

**Test.** `the_correction_of_a_pruned_conflict_competes_only_for_its_own_stock`.

**Cost.** If there are other competitors, a pruned device omits such a correction that shares only a handoff's or reservation's name.
