# fullscale-3: a hub on a slow uplink uploads its backlog to every hub (open)

- **Found by** a model tester. With 15 hubs and 512 kbit/s, 20,000 writes were not confirmed within 120 s. Through a device they
  take 16 s. 0dcaae3 has it too.
- **Cause**, from socket counters. The hub sends to all its peers in parallel over one uplink.
- **Test.** `known_issue_a_hub_on_a_slow_uplink_uploads_its_backlog_to_every_hub` gives the sender's bulk lanes one shared rate in
  the simulator. The same backlog occupies a hub's uplink for 152 s and a device's for 11 s.
- A first version measured only the time until confirmation, and showed no difference. The simulated uplink is a FIFO queue, where real
  connections share the rate, so probably one hub gets its whole copy first. The test therefore also waits until the uplink is idle.
- **No fix was tried.** The hub would have to choose one receiver, and another when that one is slow, dead or partitioned. That
  changes the entry exchange of every hub, and there was no time to test its liveness in mixed clusters.
