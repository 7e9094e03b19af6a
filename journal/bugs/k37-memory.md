# K37: one message from a non-member takes 92 MiB

This covers only the memory part of K37.

- **Found in** the project's records.
- **Symptom:** one message of 20 MiB from a key that is no member raised a hub's peak memory by 92 MiB.
- **Cause:** every sender had the same decoding limit, 32 MiB plus twice the message, and a bulk message was decoded twice.
- **Fix:** a non-member's message may decode to 8 MiB plus the contents of its strings, once. The same message now
  adds 29 MiB (three runs). The message itself must stay allowed, since an unknown key can be a new hub with a full
  checkpoint; all unknown keys share 24 MiB for such buffers.
- **Test:** `the_largest_message_of_a_non_member_is_refused_within_bounded_memory`, whose limit fell from 256 to 64 MiB.
- **Cost:** checkpoints from a removed member are verified on the replica's thread.
