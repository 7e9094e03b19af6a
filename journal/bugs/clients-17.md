# clients-17: an import by 0.1.0 counts again

- **Found by** a model tester.
- **Symptom:** after an upgrade, the same file added its stock again once the lots had left their site.
- **Cause:** 0.1.0 wrote no markers, and the import checked only markers and stock on hand.
- **Fix:** in a database that began with rules version 1, the import searches the history for a write that received the
  same quantity of the lot, and refuses the file. A pruned device asks a hub. Probing for the idempotency key of 0.1.0
  was rejected: it covers only the same file on the same node.
- **Test:** `a_lot_that_the_first_release_imported_is_refused_after_it_has_left`,
  `a_pruned_device_asks_a_hub_for_imports_of_the_first_release`.
- **Cost:** in such a database an import scans the history once, a pruned device needs a link to an upgraded hub, and an
  ordinary receipt of the same quantity also refuses the file. Without `--repeat`, the command needs an upgraded node.
