# K70: A device stayed behind a relay of the abandoned chain

- **Found by:** A model, in the project's records of release 0.3.0.
- **Already fixed:** The record predates 4934c033, since which a diverged upstream peer counts as stalled. In one run on real processes, the device had that relay as its upstream, and its write was confirmed through the hub after 30 s.
- **Tests:** `only_an_unusable_upstream_peer_is_reported_as_stalled` and `a_device_leaves_a_stalled_relay_and_a_relay_leaves_a_stalled_hub`.
