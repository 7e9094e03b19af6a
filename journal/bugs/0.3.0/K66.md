# K66: hubs did not confirm a write (seed 1922014635)

- **Found by:** the simulator, on 52b00832. A model traced it on that commit.
- **Cause:** the leader's disk was full. It refused a batch and paused its downloads, but did not resign. It kept its followers, and never got their entries.
- **Fix:** 61e4c19a, which release 0.3.0 has: a leader resigns while a full disk pauses its downloads. With only that change, the seed passes on 52b00832.
- **Test:** `a_leader_whose_full_disk_pauses_downloads_resigns`.
