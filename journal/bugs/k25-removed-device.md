# K25: a removed device shows rejected writes as applied

- **Found in** the project's records.
- **Symptom:** the hubs reject its last writes as `writer_revoked`. Its own receipts and stock kept them as `applied`,
  although its status reported the removal.
- **Cause:** a removed key gets no checkpoint, and the report of its removal has no signature.
- **Fix:** the device asks a hub of its own chain, directly or through a relay, to sign the length of each of its logs
  at the loss of its role. It stores that, and its view rejects its later unconfirmed entries and its new writes. It learns
  one checkpoint count, and nothing about other members. A readmission ends this, and no checkpoint reuses those results.
- **Rejected:** trusting the report lets any stolen key change a device's outcomes. Rejecting all its unconfirmed entries is
  wrong for those that the hubs confirmed just before it lost its link.
- **Test:** `a_removed_device_shows_exactly_its_later_writes_as_revoked_until_it_is_readmitted` (simulator).
- **Cost:** two messages and a record. A hub reads its history once for each removed key.
- **Earlier rejections:** a write that the hubs rejected before the removal still showed as applied, since its outcome depends on
  entries that the device may not receive. The hub now also signs the device's newest 4,096 rejections, and the view rejects those
  entries without executing them. The test is `a_removed_device_shows_a_rejection_that_precedes_its_removal`. That caused
  [intake-3](intake-3.md).
- **Open:** the receipts stay `tentative`. A device
  that knows none of the present hubs gets no answer, since the proofs of their role name other members.
  A confirmed receipt needs a position and a checkpoint, which a removed key may not receive. Without those proofs, the
  device would trust any key's signature. The expected failures are `known_issue_the_last_receipts_of_a_removed_device_stay_tentative` and
  `known_issue_a_removed_device_that_knows_no_present_hub_shows_a_rejected_write_as_applied`.
