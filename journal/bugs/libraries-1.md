# libraries-1: one QUIC packet aborts a hub

- **Found by** a model tester, who read the QUIC library's panics.
- **Symptom:** an Initial packet with a `min_ack_delay` of 600 ms, from a client with no key, ended the process with
  `assertion failed: min <= max`.
- **Cause:** `noq-proto` 1.7.0, its newest release, clamps the requested acknowledgment delay between the peer's
  `min_ack_delay` and the larger of the round trip and 25 ms, before the peer is authenticated.
- **Fix:** the TLS session of both sides refuses a `min_ack_delay` above 25 ms (`quic/peer_parameters.rs`). Every
  release announces 1 ms. Turning the acknowledgment frequency extension off would also work, but costs uplink bytes.
- **Test:** `a_large_min_ack_delay_ends_only_the_handshake`, for a dialing and an accepting node.
- **Cost:** none.
