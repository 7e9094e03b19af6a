# links-4: A removed hub passed the membership proof

- **Found by:** A model tester.
- **Symptom:** A hub that was down during its removal got a member's later write from a removed tablet.
- **Cause:** The proof of [consensus-8](consensus-8.md) shows only past membership, and the hub gave it although it could
  not know whether it was still a member.
- **Fix:** A node keeps the request, and answers it only while it has a route to a quorum. A removed hub has none.
  Sending only the tablet's own entries was rejected: those would still leak, and the tablet could not relay for others.
- **Test:** kumo-sim `scenarios`: `a_removed_device_uploads_nothing_to_a_hub_that_missed_its_own_removal`.
- **Cost:** An upload to a hub that the device never knew waits for a quorum. The check runs on the prover, so a modified
  program with a removed member's key and history still passes the proof. It gets no entry that follows its removal in
  the causal order.
- **Final fix:** A majority of the present hubs signs the peer's key and the device's nonce, with [proofs](k25-removed-device.md) of their
  role. A hub does not sign while it has voted for an uncertified membership change. The test is
  `a_removed_device_accepts_only_a_fresh_attestation_of_its_peer_by_a_majority`.
- **Its cost:** If the hubs changed under protocol version 1 after the device's last checkpoint, it uploads only to members that it knows, or by bundle.
