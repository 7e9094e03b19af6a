# fullscale-3: a hub on a slow uplink uploads its backlog to every hub

- **Found by** a model tester. With 15 hubs and 512 kbit/s, 20,000 writes were not confirmed within 120 s. Through a device they
  take 16 s. 0dcaae3 has it too.
- **Cause**, from socket counters. The hub sends to all its peers in parallel over one uplink.
- **Test.** `a_hub_on_a_slow_uplink_uploads_its_backlog_once` gives the sender's bulk lanes one shared rate in
  the simulator. The same backlog occupied a hub's uplink for 152 s and a device's for 11 s.
- A first version measured only the time until confirmation, and showed no difference. The simulated uplink is a FIFO queue, where real
  connections share the rate, so probably one hub gets its whole copy first. The test therefore also waits until the uplink is idle.
- **Fix.** Until a mesh link has proved fast, a backlog goes to one hub first. If two links prove slow, or all have the round trip of a satellite, the
  hub withdraws its offers to the others, which fetch from that receiver. A silent receiver is replaced at once, and any after 30 s.
- That alone gave 143 s. A trace showed the wrong guess: the bytes were packs, not batches. As the heaviest side of the outage, the hub had taken over as
  leader, and each follower fetched its proposal. It now takes over only once a link has proved fast. Together they give 13 s.
- Renewing the offers 2 s after the upload gave 52 s under rules 5: twelve hubs still lacked the last 194 KB, and fetched them here. The offers now wait for the confirmation.
- **Cost.** With three or more hubs, the takeover after a partition waits for the first rate sample, about a megabyte.

## On real processes

`kumo bench slow-hub` then showed that the bug remained for a connected hub: 42.3 s and 2,624 kB, in one run. No request had the 16,384 entries of a backlog, the
first 512 KiB of each link left the queue before any rate was measured, and links that were dialed before the delay began reported 310 of its 600 ms.

| Option | Result |
| --- | --- |
| Better detection of a slow uplink | Not built. Any measurement follows the first copies, and 14 copies of one batch already take 13 s. |
| Followers always send only to the leader | Not built. It would delete the most code, but a leader that stores nothing would hide all work from the others, and its link would limit throughput. |
| **Copies within a budget, and beyond it only to the leader, which pushes them on** | 5.4 s and 209 kB; 5.9 s after an outage. One run each at a load average of 120, with links that were dialed under the delay. |

The leader's push precedes its proposal on the same links, so a wrong guess costs a fast hub nothing, and the budget can be small.

- **Tests.** `a_connected_follower_uploads_a_series_of_requests_once`, which fails without the fix, and `its_upload_moves_to_the_next_leader`.
- **Not covered:** the upload uses plain batches, which take 3 s of the 5.4. A slow hub that leads still sends to every follower until it is replaced.
