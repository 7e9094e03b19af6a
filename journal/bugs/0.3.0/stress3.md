# stress3: A fall of the MTU stalled a QUIC uplink for good

A model tester found it on 2dee6307.

- **How it showed.** Small packets kept the link open, and no write was confirmed.
- **Cause.** Any acknowledgment counted as progress.
- **Fix.** A link fails once its large packets have been lost for 10 s while none arrived. The next dial uses TCP.
- **Tests.** `crates/kumo-transport/src/quic/black_hole.rs` and `small_mtu_stalls_quic_uplink.py`.
