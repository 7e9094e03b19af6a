# The decoding limit of a message does not cover hubs

- **Found by** a model tester, comparing the documents with those of 0dcaae3, which promised 32 MiB plus twice the size.
- **Cause:** the fix of [K35](k35.md).
- **Why that limit cannot return.** Both releases certify checkpoints with any number of valid membership entries. A removal
  decodes to [27 times its size](../testing/fuzzing.md#a-memory-budget-for-records), so a header of about 1.3 MiB exceeds the limit. The
  header is hashed into the chain and travels in one message. A node that refuses it from hubs too can never fetch that checkpoint.
- **Rejected at first:** a limit that fits every valid header is about what 20 MiB can decode to anyway, 640 MiB. Exempting only the
  messages with headers bounds nothing, since the sender chooses the message.
- **Not tried:** keeping the changes encoded in memory, which changes `Checkpoint` in every protocol crate.
- **Fix:** the rejection above overlooked that each valid removal needs a member. A limit that also grows with the receiver's
  known keys fits every valid header, and is 112 MiB for a message of 20 MiB. [K35](k35.md) derives it.
- **Cost:** the factor for every member is four instead of two.
- **Test:** `the_message_of_a_hub_has_a_memory_limit`.
