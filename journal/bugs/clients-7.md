# clients-7: event streams bypass the memory limit

- **Found by** a model tester.
- **Symptom:** 12 slow streams held 1,285 MiB.
- **Cause:** a step encoded 64 events of any size, outside the budget for responses.
- **Fix:** a step ends at 64 KiB of items, and larger ones count against the budget until the next step. An event that
  does not fit has only its range.
- **Test:** `unsent_items_count_against_the_budget_for_responses`.
- **Cost:** under memory pressure, a client reads the history for fewer than 100 entries too.
