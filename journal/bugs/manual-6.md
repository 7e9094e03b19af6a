# manual-6: the recipe for lost writes counts intact ones twice

- **Found by** a model tester, following the manual on real processes.
- **Symptom:** three intact issues behind a damaged entry were in no history, and their receipts were `not_found`. The operator entered them
  again. A neighbour then supplied the damaged entry, and both sets applied.
- **Cause:** nothing told detached writes from lost ones.
- **Fix:** their receipts are `entry_detached`. The status lists their ids, and says, like the recipe, to look for a copy of the damaged entry first.
- **Test:** `a_write_behind_a_damaged_one_is_detached_until_a_neighbour_supplies_that`. It replaces the tester's script, which follows the old recipe.
- **Second fix:** a [waiver of the destroyed indexes](../replication/waivers.md#entries-within-a-log) confirms the intact writes, so nobody enters them again, and
  a late copy becomes a conflict (`a_write_that_is_entered_again_after_a_waiver_counts_once_if_a_copy_turns_up`).
- **Failed attempt:** `acknowledge-loss` discarded the detached entries. On real processes, with 70 as the right stock:

  | The neighbour has | The operator | Without a waiver | With the discard |
  | --- | --- | --- | --- |
  | only the damaged entry | enters the issues again | 40 | 70 |
  | the issues too | enters them again | 40 | 40 |
  | only the damaged entry | waits for it, as the status advises | 70 | 100, with no report |

  So it lost saved writes for the operator who follows the advice, and was not kept. An option for the discard was not built.
