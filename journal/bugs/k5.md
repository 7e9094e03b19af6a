# K5: intact writes behind a destroyed one are never ordered (open)

- **Found in** the project's records.
- **Symptom:** damage destroys the only copy of an entry. The later entries of its log are intact, and never reach the
  order. The node reports the loss.
- **Cause:** a log is a hash chain with consecutive indexes, and a checkpoint confirms a prefix of it.
- **No fix was tried.** Released nodes refuse a checkpoint with a gap. Copying the writes into a new log would apply
  them twice if a peer had the lost entry after all, which the node cannot know. A fix needs the hubs to close the old
  log first, and a map from old receipts to new ones.
- **Test:** `known_issue_an_intact_write_behind_a_damaged_one_is_never_ordered`, expected to fail.
