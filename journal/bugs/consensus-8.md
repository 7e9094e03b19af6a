# consensus-8: A removed tablet never uploaded to a hub that replaced those it knew

- **Found by:** A model tester.
- **Symptom:** Its saved write was not ordered, and its status said that no peer was reachable.
- **Cause:** Neither end knew the other as a member, so neither kept the link, and a node uploads only to members.
- **Fix:** A hub keeps the link of a key that believes itself enrolled. The tablet asks the unknown key to sign the hash
  of the tablet's last checkpoint, which only members know, and then treats it as a member. A first attempt sent epoch
  proofs; the simulator's access check refused it, because they can be newer than the removal.
- **Test:** kumo-sim `scenarios`: `a_removed_device_uploads_to_a_hub_that_was_added_while_it_was_offline`. kumo-sync
  `topology`: `a_hub_links_to_a_removed_device_that_does_not_know_it`. kumo-replica:
  `a_membership_proof_needs_the_hash_of_the_last_checkpoint`.
- **Cost:** One round trip. Both ends need this release, and the tablet needs at least one checkpoint. It does not
  accept a hub whose key it knows as removed. In those cases its writes travel by bundle.
