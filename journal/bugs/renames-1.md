# renames-1: with a durable marker, a reboot hides a directory that was renamed back

- **Found by** a model tester, on real processes, as another input of [copies-1](copies-1.md). It is no regression.
- **Symptom.** Every hub was restored and trusted, and confirmed an issue. Its earlier directory was then renamed back, and it rebooted.
  The hubs were `current`, lacked that issue, and issued the units again. With `cp -a`, or with no reboot, they waited for `trust-disk`.
- **Cause**, from reading. The directory's inode number is recorded only beside the boot marker, so the durable votes outlast it.
- **Fix.** The marker and the WAL share a [storage nonce](../storage/restore-detection.md).
- **Test.** `a_durable_marker_reveals_a_directory_that_was_renamed_back_before_a_reboot`.
