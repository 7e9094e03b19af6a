# network-7: A node with a full disk separated healthy sites

- **Found by:** A model tester.
- **Symptom:** Without a quorum, both sites linked only to the full node.
- **Cause:** They shared its group, so a link between them seemed redundant.
- **Fix:** A node whose upstream peer cannot relay starts a group of its own.
- **Test:** kumo-sync `topology`: `healthy_sites_link_to_each_other_if_the_root_has_a_full_disk`.
- **Cost:** Camps link to each other while their only hub is full.
