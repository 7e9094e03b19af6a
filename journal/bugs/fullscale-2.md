# fullscale-2: packet loss after a QUIC handshake aborts a node

- **Found by** a model tester, whose recorded run with 15 hubs lost one to it with partitions and kills alone. 0dcaae3 has it too.
- **Cause.** noq-proto 1.7.0 clips the segment size of a batch to its first datagram, which can be a small loss probe. The second
  probe then writes its frames with no check of the remaining space, and panics.
- **Fix.** Segmentation offload is off, so each transmission has one datagram of the full size.
- **Test.** `loss_and_an_outage_after_the_handshake_cause_no_panic` (kumo-transport, `quic/tests/loss_probes.rs`). The simulated
  sockets of the other tests accept one datagram per transmission, so they never formed a batch.
- **Cost.** One system call per packet.
