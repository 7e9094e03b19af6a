# disks-1: a failed first start after an upgrade forgot that release 0.1.0 wrote the data

- **Found by:** a model tester, by reading. A storage test confirmed it; it was not shown on real processes.
- **Symptom:** The second opening reported `PreviousRelease::Later`. If the first process had not stored its record of the
  legacy rows, a node whose chain has rules version 2 then took replayed rows for inherited, and so for verified.
- **Cause:** The only evidence was the absence of `integrity/synced-end`, which the first opening creates.
- **Fix:** The empty file `from-first-release` is made durable before that file.
- **Test:** `the_previous_release_is_known_after_a_failed_start`.
- **Cost:** One directory sync, once.
