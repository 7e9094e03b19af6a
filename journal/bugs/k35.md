# K35: a checkpoint with very many membership changes stops nodes for good

- **Found in** the project's records.
- **Symptom:** none was observed. About 400,000 removals in one header exceed the decoder's memory limit, on disk and
  on links.
- **Cause:** a proposal was bounded by its entries' number and size, and not by its header. 65,536 new logs in each of
  four pipelined checkpoints would also have exceeded a message.
- **Fix:** a proposal takes no entry after 64 KiB of membership entries or 8,192 logs. For headers that exist already,
  stored records are decoded without a memory limit, and messages and bundles with `MemoryLimit::Member`.
- **That limit** follows from validity. Only removals decode to 27 times their size, and each needs a member: one that the same
  message adds, which makes the pair at most 5.3 times its size, or one that the receiver knows. So 32 MiB, plus four times the
  size, plus 128 bytes per known key admits every valid header.
- **First fix:** a hub's message had no limit, and a bundle or a device had the default one. A hub's key could then make a peer allocate
  30 times a message's size, and a node without a hub could not pass such a header.
- **Not built:** keeping an effect's changes encoded. Every reader of a checkpoint would change.
- **Tests:** `many_membership_changes_are_divided_among_checkpoints`, `many_logs_are_divided_among_checkpoints`,
  `every_valid_list_of_effects_is_decoded_within_the_limit_of_a_member`, and kumo-sim's `large_headers`. No such header was
  certified on real processes. The earlier known-issue test of the bundle had a million removals of one name, which no hub certifies. That
  record is still refused, and the test now has valid pairs.
- **Cost:** such backlogs take more checkpoints. A device's message of 20 MiB may decode to 112 MiB instead of 72.
- **Unchanged:** release builds abort on a panic, and the three fuzz targets without a recorded long run got none.
