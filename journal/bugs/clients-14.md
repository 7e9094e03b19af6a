# clients-14: idle API connections stopped all writes

- **Found by:** a model tester (`connections_stop_storage.py`).
- **Symptom:** As in [storage-6](storage-6.md), whose fix ends the permanent failure.
- **Cause:** The API also ignored the limit on open files, so connections without a token could take every descriptor.
- **Fix:** The API uses at most three quarters of that limit, and connections without the token three quarters of those.
- **Test:** `idle_connections_leave_file_descriptors_for_the_storage`.
- **Cost:** Fewer connections under a limit below 10,924 open files.
