# retries-3: a closed handoff vanishes if its waybill is reused

- **Found by** a model tester.
- **Symptom:** offline, WB-1 (rice) is offered and accepted, and WB-1 (oil) is offered. The console listed only the oil,
  although the acceptance was not confirmed.
- **Cause:** `OpenedRows` ([browser-8](browser-8.md)) kept the last row of each name, and `views.js` dropped it if either
  view had that name. Tasks had the same mistake. A reservation's name cannot be reused.
- **Fix:** `opened=true` lists each use of a name, the open one last, also if a correction opened it. The console drops
  only that one. The uses of a name share a page, because one cursor serves this list and both views. A join by content
  would have missed two equal shipments.
- **Tests:** "a closed handoff or task stays listed if its name is reused" in `crates/kumo-http/console/test/lists.test.js`,
  and `the_open_handoff_is_the_last_opened_row_of_its_name`.
- **Cost:** such a page can exceed `limit`, and the list reads one row for each offered name.
- **Limit:** before rules version 5, if a correction reopens the name with the same route and quantity as its last offer, only
  the open row is listed. From then on a correction embeds its offer, and is listed like one
  (`a_closed_handoff_is_listed_beside_an_equal_one_that_a_correction_opened`).
