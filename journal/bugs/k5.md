# K5: intact writes behind a destroyed one are never ordered

- **Found in** the project's records.
- **Symptom:** damage destroys the only copy of an entry. The later entries of its log are intact, and never reach the
  order. The node reports the loss.
- **Cause:** a log is a hash chain with consecutive indexes, and a checkpoint confirms a prefix of it.
- **Fix:** the node reports the gap to the hubs, which look for a copy as for [any waiver](promises-1.md). A waiver on a hub then
  closes the log. The node copies its entries past the final length to a new log. No entry can be ordered twice, because the old log
  has ended, and because the copy's nonce and bytes depend only on the entries. The node maps old ids to new ones for receipts and retries.
- **A waiver without effect:** a hub refuses one that would release no entry. If the state changes between that check and the
  checkpoint, the entry is still confirmed, and the request gets `waiver_incomplete`, now also on a device. Withholding the entry instead
  would block its admin's log.
- **Tests:** `log_gaps.rs` and `a_waiver_that_would_release_no_entry_is_refused` (simulator), and
  `a_waiver_confirms_the_intact_write_behind_a_damaged_one_under_a_new_id` (real processes).
- **Cost:** it needs rules version 3 and an operator. A copy of the destroyed entry that turns up after the closure is never ordered.
  The recovered writes follow those that the node made after the damage. Only the node itself maps the old ids.
- **Rejected:**
  - Closing the log unasked discards an entry that an offline peer has, and repeats writes that the user has entered again.
  - Letting a writer close its own log lets a stolen key discard saved writes and stay a member.
  - Relying on `duplicate` covers only writes with an idempotency key.
