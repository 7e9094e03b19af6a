# K35: a checkpoint with very many membership changes stops nodes for good

- **Found in** the project's records.
- **Symptom:** none was observed. About 400,000 removals in one header exceed the decoder's memory limit, on disk and
  on links.
- **Cause:** a proposal was bounded by its entries' number and size, and not by its header. 65,536 new logs in each of
  four pipelined checkpoints would also have exceeded a message.
- **Fix:** a proposal takes no entry after 64 KiB of membership entries or 8,192 logs. For headers that exist already,
  stored records and the messages of confirmers are decoded without a memory limit. A node that is not linked to a hub,
  or imports a bundle, still refuses such a header, and needs a hub or a snapshot to pass it.
- **Tests:** `many_membership_changes_are_divided_among_checkpoints`, `many_logs_are_divided_among_checkpoints`.
  `known_issue_a_bundle_with_a_million_membership_changes_in_one_checkpoint_is_not_decoded` shows the refusal.
- **Cost:** such backlogs take more checkpoints. A hub's key can make a peer allocate about 30 times a message's size.
- **Unchanged:** release builds abort on a panic, and the three fuzz targets without a recorded long run got none.
