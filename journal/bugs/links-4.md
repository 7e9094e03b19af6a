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
- **Why that stays open:** The device sees the same proof whether its prover was removed a moment ago or not. Only a fresh
  signature of the present hubs differs, and the device cannot verify who they are without the checkpoints that name other
  members. Refusing the proof would lose its saved writes once every hub is replaced.
  `known_issue_the_key_and_history_of_a_removed_hub_pass_the_membership_proof` shows it.
