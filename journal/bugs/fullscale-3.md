# fullscale-3: a hub on a slow uplink uploads its backlog to every hub (open)

- **Found by** a model tester. With 15 hubs and 512 kbit/s, 20,000 writes were not confirmed within 120 s. Through a device they
  take 16 s. 0dcaae3 has it too.
- **Cause**, from socket counters. The hub sends to all its peers in parallel over one uplink.
- No fix was tried, and there is no test.
