# console-double-save: a write counted twice under the banner "Saved once"

- **Found by** a model tester.
- **Symptom:** on a paused node, a clerk issued 15 of 100, closed the dialog and entered it again. The node resumed before
  the second Save. The stock was 70.
- **Cause:** a dialog chose its idempotency key at Save, from the attempts that were unknown then. The first response had
  just removed that attempt.
- **Fix:** a dialog keeps the attempts that were unknown when it opened. That alone still saved twice if the response came
  just before the dialog opened, so an equal write also reuses the key of an attempt that only the banner has reported.
  After "saved as one" or "Another write was saved", Enter submits nothing until a field changes.
- **Keys that the node issues** are bound to one body, but the console decides an unknown attempt by sending the next write
  under its key. Giving the new body the old sequence number was rejected: after a wipe, the view would discard a different
  write as a duplicate. `;supersede` instead makes a client's key that shares the issued key's local record.
- **Tests:** `crates/kumo-http/console/test/repeats.test.js`. All six fail on 0.2.0.
