# lifecycle-3: A blocked disk on a hub or relay cut a camp off

- **Found by:** A model tester.
- **Symptom:** After `fsfreeze`, a tablet's write was tentative for 90 s.
- **Cause:** The network threads kept answering heartbeats for the blocked core thread.
- **Fix:** A node closes and refuses links while one call of its core or sync thread lasts for 14 to 16 s.
- **Test:** kumo-node: `only_one_call_that_spans_many_checks_is_blocked`. kumo-transport `loopback`:
  `suspended_transport_closes_its_links_until_it_resumes`. Only the tester's script, which needs root, covers the two
  together.
- **Cost:** One wake-up every 2 s. A node with a sync of over 14 s lost its links, until [links-2](links-2.md).
