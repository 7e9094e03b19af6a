# K31: no receipt for an own write that a snapshot skipped (open)

- **Found in** the project's records.
- **Symptom:** a device fast-forwards from another device. The receipt and the retry of an own write in the skipped
  range get a 503 until it has a route to a hub. Nothing is lost or saved twice.
- **Cause:** a snapshot has rows and no outcomes, and only hubs sign outcomes.
- **No fix was tried.** The device does not have the answer. Refusing the snapshot would cut it off from its camp's
  data. A receipt without a position and an outcome would break clients, and certified outcomes need a new snapshot
  format.
- **Test:** `known_issue_an_own_write_that_a_snapshot_skipped_has_no_receipt_without_a_hub`, expected to fail.
