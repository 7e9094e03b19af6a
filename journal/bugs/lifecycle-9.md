# lifecycle-9: `join` and `recover follow` hang on a full disk

- **Found by** a model tester.
- **Symptom:** no end and no message in 150 s.
- **Cause:** both loops ignored the node's storage problems.
- **Fix:** both end with the cause once a probe has confirmed that the disk refuses writes, the storage has stopped, or
  the view finds the disk full.
- **Test:** `a_download_ends_with_an_error_if_the_disk_refuses_writes`.
- **Cost:** the command must be repeated after space is freed.
