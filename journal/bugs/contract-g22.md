# The decoding limit of a message does not cover hubs

- **Found by** a model tester, comparing the documents with those of 0dcaae3, which promised 32 MiB plus twice the size.
- **Cause:** the fix of [K35](k35.md).
- **Why the limit cannot return.** Both releases certify checkpoints with any number of valid membership entries. A removal
  decodes to [27 times its size](../fuzzing.md#a-memory-budget-for-records), so a header of about 1.3 MiB exceeds the limit. The
  header is hashed into the chain and travels in one message. A node that refuses it from hubs too can never fetch that checkpoint.
- **Rejected:** a limit that fits every valid header is about what 20 MiB can decode to anyway, 640 MiB. Exempting only the
  messages with headers bounds nothing, since the sender chooses the message.
- **Not tried:** keeping the changes encoded in memory, which changes `Checkpoint` in every protocol crate.
- **Consequence:** only a current hub's key can cause that allocation, and hubs are trusted to follow the protocol.
- **Test:** `known_issue_the_message_of_a_hub_is_decoded_without_a_memory_limit`, expected to fail.
