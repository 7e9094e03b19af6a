# inputs-3: the card index takes gigabytes

- **Found by** a model tester.
- **Symptom:** 40 batches of 23 MiB in all took 1.6 GiB of a hub's memory and 1.5 GiB of its disk.
- **Cause:** a batch was copied into up to 63 buckets, and a file had no byte limit. A card without a file also loaded
  the entries of 65,536 positions at once.
- **Fix:** a batch with more than 8 buckets is stored once, in the shared bucket. Above 64 MiB the file is empty, and
  cards stream history.
- **Test:** `the_posting_index_has_one_copy_of_a_batch_with_many_items`,
  `a_segment_above_the_byte_limit_has_an_empty_file_that_reads_keep`.
- **Cost:** every card reads such batches, and the history of such segments. Existing files are not rebuilt.
