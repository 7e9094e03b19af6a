# restarts4: A repeated write is not reversed after a second wipe, or after a decision on its first attempt

- **Found by:** A model tester.
- **How it showed:** The movement counts twice, and its row stays flagged `possible_retry`.
- **Cause:** `record_repeated_writes` never pairs two reloaded attempts, and `build_reversal` gives up on any decision on the first attempt.
- **Open:** There was no time to attempt a fix.
- **Test:** `fault_tests/restarts/repeated_write_is_not_reversed.py`, with and without `--amended`, is an open case.
