# manual-4: an upgrade step stops a 0.1.0 admin

- **Found by** a model tester.
- **Cause:** the changelog said to set `planned_hubs` on admins, and 0.1.0 refuses unknown settings.
- **Fix:** the step now says to set it on a node only with its new binary.
- **Test:** `the_upgrade_step_sets_planned_hubs_only_with_the_new_binary` checks the text, and
  `the_recipe_for_an_upgrade_keeps_the_outcomes_and_an_offline_write` runs the step. The tester's script follows the old
  text with the 0.1.0 binary, so it still fails. Its control follows the new text.
