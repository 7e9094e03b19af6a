# retries-3: a closed handoff vanishes if its waybill is reused

- **Found by** a model tester. It is open.
- **Symptom:** offline, WB-1 (rice) is offered and accepted, and WB-1 (oil) is offered. The console lists only the oil,
  although the acceptance is not confirmed.
- **Cause:** `OpenedRows` ([browser-8](browser-8.md)) keeps the last row of each name, and `views.js` joins opened rows
  with the views by name.
- **Fix:** none was tried, for lack of time. The list, its cursor and the console's join would need a key for each
  opening entry.
- **Test:** `known_issue_a_closed_handoff_vanishes_if_its_waybill_is_reused` in `crates/kumo-cli/console/test/lists.test.js`.
