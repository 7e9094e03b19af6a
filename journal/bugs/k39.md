# K39: A hub's new IP was found over a minute after a LAN outage

- **Found by:** The project's records.
- **Symptom:** One run linked after 76 s.
- **Cause:** The announcement was lost in the outage, and the device's cached record suppressed answers to its queries.
- **Fix:** Each node repeats its announcement every 8 s.
- **Test:** kumo-transport `loopback`: (ignored by default, since it needs a network namespace)
  `node_repeats_its_announcement_without_a_query`.
- **Cost:** About two multicast packets per node every 8 s.
