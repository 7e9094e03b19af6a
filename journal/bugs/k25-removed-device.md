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
- **New hubs:** a device that knew no present hub got no answer, since epoch proofs name other members. The hash of a checkpoint that ends
  an epoch now has the next hubs' keys as a separate part, so its certificate proves those alone. The test is
  `a_removed_device_shows_its_rejected_write_even_if_it_knows_no_present_hub`. An epoch that ended under protocol version 1 has no such proof.
- **Final receipts:** the receipts had the right outcome, but stayed `tentative`, so `wait=confirmed` never returned. The device now repeats
  its query while an own entry lacks a position. The hub signs pages of positions and outcomes, each with the chain hash of its branch, and
  answers only once it has a new one. The device stores them apart from the revocation, so a readmission does not make a receipt tentative again.
  Only receipts use them: such a position is past the node's confirmed length, and its history keeps the tentative order. The test is
  `the_last_receipts_of_a_removed_device_are_confirmed_with_their_final_positions`, and the simulator checks every reported position.
