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
- **Not covered:** the upload uses plain batches, not the adaptive codec of a device. A hub that already leads still sends its packs to every follower.
  The round-trip rule has no test, and nothing was measured on real processes.
