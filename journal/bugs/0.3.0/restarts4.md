# restarts4: A repeated write is not reversed after a second wipe or an amendment

- **Found by:** a model tester.
- **How it shows:** The retry counts twice for ever, flagged, if the device is wiped again before its reload of keys, or if the first attempt was amended.
- **Cause:** `record_repeated_writes` never pairs two reloaded attempts. `build_reversal` gives up on any decision on the first attempt.
- **Script:** `fault_tests/restarts/repeated_write_is_not_reversed.py`
- **Status:** open.
