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

## A second cause

- **Symptom:** with that fix, the script still failed in 1 of 8 runs, and in 4 of 6 on a busy machine. Socket counters showed
  each of the 14 other hubs sending 2 to 3 kB/s.
- **Cause:** the download delayed the leader's heartbeats, so the hub sent pre-votes every 150 ms. Every hub answered each
  with its newest certificate. That filled the link, so the heartbeats stayed late.
- **Fix:** a certificate is repeated only after 5 s, unless the receiver's process or chain has changed. A hub that is behind
  a majority repeats its pre-vote every 375 ms. A longer interval would make its status show the others as unreachable.
- **Test:** `a_lagging_confirmer_that_misses_the_leader_causes_little_traffic`. The script then passed 6 of 6 runs in 50 to 70 s.
- **Cost:** a follower that loses two copies of a certificate fetches the checkpoint instead. Hubs of earlier releases still
  answer every pre-vote with a certificate.
