# operator-13: A wiped device behind an old relay never got a view

- **Found by:** A model tester.
- **Symptom:** It answered `catching_up` with a quorum and every checkpoint.
- **Cause:** A first view needs a peer that has one, and a device with a relay dialed no hub.
- **Fix:** After 30 s the replica reports the upstream peer as stalled. The topology then dials the hubs, and avoids
  that peer with backoff.
- **Test:** kumo-replica: `only_an_unusable_upstream_peer_is_reported_as_stalled`. kumo-sync `topology`:
  `a_device_leaves_a_stalled_relay_and_a_relay_leaves_a_stalled_hub`.
- **Cost:** The site has several uplinks meanwhile.
