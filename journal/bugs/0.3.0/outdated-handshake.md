# Devices of 0.2.0 did not merge across sites beside an upgraded hub

- **Found by:** A model, as a lead of [T21](T21.md). Another reproduced it on real processes.
- **How it showed:** Old tablets of two sites lacked each other's writes after 180 s. With the hub stopped, they merged.
- **Cause:** An upgraded node completes an old handshake to learn who needs an upgrade. The device takes each for an uplink, and searches for other sites only after 2.5 s without one.
- **Fix:** A listener completes such handshakes for 10 s, and then refuses them for 30 s. TLS 1.3 cannot do both at once, since the client finishes before the server learns its key.
- **Cost:** An outdated member can be named 30 s later. Hubs pause independently, and the case was run with one hub, over TCP.
- **Tests:** `fault_tests/upgrades/old_devices_merge_beside_upgraded_hub.py`, which fails without the fix, and `a_peer_that_dials_every_second_is_refused_for_30_seconds_of_each_cycle`.
