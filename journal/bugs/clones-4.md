# clones-4: a restored device stops waiting during a download

- **Found by** a model tester, on real processes.
- **Symptom:** a restored tablet fetched one checkpoint of 600 KB at 64 kbit/s. After 60 s it repeated its own confirmed
  issue of the last pallet. The download ended after 76 s.
- **Cause:** only whole checkpoints and snapshot downloads counted as progress.
- **Fix:** each part of a bulk message from a peer with more checkpoints counts too.
- **Test:** `a_restored_node_waits_for_a_checkpoint_whose_download_exceeds_60_seconds`. The simulator delivers whole
  messages, so the test reports their parts as the transport does.
- **Cost:** on a slow link, the node answers `catching_up` for longer. The limit is still 10 minutes.
