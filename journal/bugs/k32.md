# K32: Copies of a device starved each other, and a device stayed with a relay of another chain

- **Found by:** The project's records.
- **Symptom:** In the simulator, and by reading.
- **Cause:** The redial delay suited two copies, and five or more were not detected, because only four nonces were kept.
  The topology did not know of divergence.
- **Fix:** 64 nonces are kept, and the delay's jitter doubles while uplinks are displaced early. A diverged upstream
  peer counts as stalled, as in [operator-13](operator-13.md).
- **Test:** kumo-sim `scenarios`: `each_of_six_copies_of_a_device_keeps_the_uplink_for_several_seconds`, and the tests
  of operator-13.
- **Cost:** One of three or more copies waits up to 27 s before it dials again.
