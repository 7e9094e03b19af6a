# manual-6: the recipe for lost writes counts intact ones twice (open in part)

- **Found by** a model tester, following the manual on real processes.
- **Symptom:** three intact issues behind a damaged entry were in no history, and their receipts were `not_found`. The operator entered them
  again. A neighbour then supplied the damaged entry, and both sets applied.
- **Cause:** nothing told detached writes from lost ones.
- **Fix:** their receipts are `entry_detached`. The status lists their ids, and says, like the recipe, to look for a copy of the damaged entry first.
- **Test:** `a_write_behind_a_damaged_one_is_detached_until_a_neighbour_supplies_that`. It replaces the tester's script, which follows the old recipe.
- **Open:** a write that is entered again counts twice if a copy turns up later, and the report of the detached entries stays until then
  (`known_issue_a_write_that_is_entered_again_counts_twice_if_a_copy_turns_up`).
- **Failed attempt:** `acknowledge-loss` discarded the detached entries. On real processes, with 70 as the right stock:

  | The neighbour has | The operator | Today | With the discard |
  | --- | --- | --- | --- |
  | only the damaged entry | enters the issues again | 40 | 70 |
  | the issues too | enters them again | 40 | 40 |
  | only the damaged entry | waits for it, as the status advises | 70 | 100, with no report |

  So it lost saved writes for the operator who follows the advice, and was not kept. An option for the discard was not built.
- **No fix for the second row:** the copy is validly signed, and nothing links the new entry to it. Only closing the log on the hubs would stop
  it, and that failed for [K5](k5.md).
