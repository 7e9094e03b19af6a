# tablet1: A tablet that rebooted with a full disk did not start

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Each start failed to create the boot marker, and the export named the wrong cause.
- **Cause:** The app's marker is on the data's disk, and a failure to create it was fatal. The export returned the error of its cleanup.
- **Fix:** A node starts without a marker if the disk is full and no earlier one exists, and writes it once it can. The export returns its first error.
- **Cost and limits:** Such a process does not hold the lock that detects a running copy. The test covers the replica's part, and only the script covers the creation of the directory.
- **Test:** `crates/kumo-replica/src/local_log/marker.rs`: `a_full_disk_prevents_a_start_only_if_it_would_leave_an_outdated_marker`
