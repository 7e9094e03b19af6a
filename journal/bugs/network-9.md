# network-9: There was no fallback to TCP if UDP was dropped after the handshake

- **Found by:** A model tester.
- **Symptom:** Over 30 QUIC uplinks failed in 200 s.
- **Cause:** The first finished handshake always won.
- **Fix:** After two short QUIC links whose peer stopped answering, dials use only TCP for 1 to 60 minutes, or until a
  dial times out.
- **Test:** kumo-transport `loopback`: `uplink_uses_tcp_if_udp_is_dropped_after_the_handshake`.
- **Cost:** Two quick outages can also leave an uplink on TCP until it next reconnects.
