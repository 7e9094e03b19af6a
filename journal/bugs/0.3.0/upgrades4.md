# upgrades4: A late use before the raise put later backlogs in doubt

- **Found by:** A model tester.
- **How it showed:** A tablet used an issued key across a restart under rules 5. Its backlog from after the raise merged two periods late, and its task claim was `retry_undecidable`.
- **Cause:** Request version 1 records late uses per member, and version 2 read that row for every old entry.
- **Fix:** It is ignored for an entry whose writer had seen the raise. A late use follows the end of its key's process, so that writer's keys had none before the raise.
- **A wrong first fix:** It took the start of period 0 for the raise, but a raise from rules 5 does not restart the periods. A first attempt under rules 5 then counted twice with no flag.
  A developer found that with seed 3031018511 of the goods model, which is now a test. `Periods` has the count of the last raise.
- **Cost:** None.
- **Tests:** `a_late_use_before_request_version_2_puts_only_earlier_backlogs_in_doubt`, which failed first, and `fault_tests/retries/late_key_use_before_raise_rejects_backlog.py`.
