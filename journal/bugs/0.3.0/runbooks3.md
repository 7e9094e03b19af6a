# runbooks3: A device that has not accepted a takeover reports a network fault

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O27: until `recover accept`, a node reports `has not accepted the takeover`.
- **How it shows:** The new hub was enrolled while the device was offline. The device dials it and refuses the takeover, but its status says "no peer is reachable; check the network and the peer addresses", and lists no problem. Only its log has the cause.
- **Cause:** By reading, `DivergenceMonitor::record_fault` in `kumo-replica/src/replication/divergence.rs` ignores a peer that is no known member, unless the link is `Upstream` or the node has no view. The device does not store the hub's enrolment, which arrives in one message with the takeover.
- **Script:** `fault_tests/chain_recovery/unaccepted_takeover_reported_as_network_fault.py`
- **Failed attempt:** Reading the sender's role from the chain when the takeover is refused. The script still failed, so the device never stores the enrolment before it.
- **Fix:** A node without a quorum also lists the takeover of a key that it does not know.
- **Test:** `a_device_that_missed_two_takeovers_reports_that_and_needs_only_the_last_code`.
- **Cost:** A stranger that knows the database id can cause that line on a node without a quorum. The line sends the operator to the administrator, and has no usable code.
