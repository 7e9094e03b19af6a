# contract-5: `kumo write --file` refuses a file that 0dcaae3 saves

- **Found by** a model tester.
- **Symptom:** 10,000 values of 1,640 bytes were `too_large`.
- **Cause:** the command sends a random idempotency key, which every entry records, within the 16 MiB of a write.
- **Fix:** after `too_large`, which saves nothing, it sends the write once without the random key. A user's key is never dropped.
- **Test:** `a_file_that_fits_only_without_an_idempotency_key_is_saved_unless_a_key_is_given`.
- **Cost:** such a write is not retried if its result is unknown, and exits with 4. A file that is too large is sent twice.
  The limit is that of a batch on the wire, so it cannot exclude the key.
