# libraries-6: A QUIC transfer stalled for 30 s after a change of address

- **Found by:** A model tester.
- **Symptom:** With `--listen IP`, the next 500 kB took 33 s.
- **Cause:** The socket stayed bound to the old IP.
- **Fix:** When the listener moves, links whose local IP is gone are closed, and a new link resumes the transfer.
- **Test:** kumo-transport `loopback`: (ignored by default, since it needs a network namespace)
  `link_from_a_replaced_ip_is_dialed_again_without_a_timeout`.
- **Cost:** One handshake.
