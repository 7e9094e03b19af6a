# K25: a removed device shows rejected writes as tentative (open)

- **Found in** the project's records.
- **Symptom:** the hubs reject its last writes as `writer_revoked`. Its own receipts stay `tentative` and `applied`,
  although its status reports the removal.
- **Cause:** a removed key gets no checkpoint, and the report of its removal has no certificate.
- **No fix was tried.** Trusting the report would let any stolen key change a device's outcomes. A fix needs a hub's
  signed outcomes for a non-member, and receipts that come from outside the view.
- **Test:** `known_issue_a_removed_device_shows_its_rejected_write_as_applied`, expected to fail.
