# bounds-1: an upgrade expires new idempotency keys

- **Found by** a model tester. It was a regression of [clients-11](clients-11.md).
- **Symptom:** 0dcaae3 stored one key while its clock was 30 days ahead. An hour after the upgrade, all but 50,000 keys
  were deleted, and a retry counted a delivery twice.
- **Cause:** the new clock starts at the largest stored timestamp, so every other old record looked 30 days old.
- **Fix:** the first sweep with 50,000 keys stores the clock, and no key expires within 8 days of running time after
  that.
- **Test:** `a_future_timestamp_of_an_earlier_release_expires_no_key_early`.
- **Cost:** once, surplus keys stay up to 8 days longer.
