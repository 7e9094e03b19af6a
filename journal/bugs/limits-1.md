# limits-1: a message of checkpoints ignores the size of their membership changes

- **Found by** a model that compared each size limit with its producers.
- **Symptom:** in a test, a message with a limit of 16 KiB took further headers of 39 KB each.
  With enough changes that compress well, such as
  removals, a message or bundle record passes the receiver's limit, and that node never catches up.
- **Cause:** `estimate_header_bytes` counted logs and cuts, but no effects.
- **Fix:** a header with effects counts with its decoded size. So does every header in an answer to a history request.
- **Test:** `membership_changes_count_towards_the_size_of_a_message`.
- **Cost:** such checkpoints travel in more messages.
