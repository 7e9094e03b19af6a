# scale-1: a hub on a slow link discards most of its download

- **Found by** a model tester, with 15 hubs and one link of 256 kbit/s.
- **Symptom:** a hub that lacked 1.1 MB had received 3.4 MB after 120 s, and still lacked most of it.
- **Cause:** only a committed checkpoint was progress. After 2 s the hub subscribed to the next peer. What the former
  one had queued still arrived, slowed the new source, and was discarded.
- **Fix:** the bytes of an incomplete message are progress, and so are checkpoints that wait for a certificate. A
  responsive source that has begun to deliver may pause for 10 s.
- **The same mistake:** after 5 s without a whole batch, unconfirmed entries were requested from a second peer too.
  While bytes arrive, that now happens only if the second peer is nearer.
- **Status:** `current` describes the hub's votes, and was true. `confirmation_wait` names the missing checkpoints.
- **Tests:** `a_hub_on_a_slow_link_downloads_each_checkpoint_once` and
  `a_hub_on_a_slow_link_downloads_each_unconfirmed_entry_once`. The tester's case completes in 70 s.
- **Cost:** a source that stops and stays responsive is replaced after 10 s, not 2 s. If it keeps sending other large
  messages, that takes up to 10 minutes.
