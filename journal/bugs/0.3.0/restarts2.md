# restarts2: The retry of a confirmed superseding write was undecidable after a wipe

- **Found by:** A model tester. It is a regression of [clients3](clients3.md).
- **How it showed:** No request returned a receipt, although the view had the write.
- **Cause:** `check_superseded_key` tested for a loss before it looked for an earlier attempt of the superseding write.
- **Fix:** It looks for that attempt first.
- **Tests:** `a_wiped_device_recognizes_the_retry_of_a_superseding_write`, `fault_tests/retries/retry_of_confirmed_superseding_write_is_undecidable.py`
