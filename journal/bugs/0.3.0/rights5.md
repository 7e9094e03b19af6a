# rights5: A restored tablet spent its share again while its relay held the first issue

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Behind a slow uplink, the second issue was `guaranteed` after 7 to 16 s.
- **Cause:** With a quorum, peers do not share unconfirmed entries, and the loss ended on checkpoints alone.
- **Fix:** The node asks each linked member and the nearest hub for the signed ends of its own logs (method 28), stores them, and waits until its view has them. The status names a missing entry, and `storage acknowledge-loss` ends that wait.
- **Cost and limits:** One new request method and record. A peer of release 0.3.0 fails the request, and is skipped after three failures. A node that is not linked is not asked.
- **Test:** `crates/kumo-sim/tests/scenarios/known_losses.rs`: `a_restored_device_guarantees_nothing_while_a_neighbour_has_yet_to_upload_its_write`
- **Why that stays:** A relay of 0.3.0, or one that is not linked, sends the same messages whether or not it has such a write. Under rules 6 the device returns every protected share after a loss anyway (D10), so only a reservation of unprotected stock can be overdrawn.
- **Expected failure.** `fault_tests/escrow/wiped_device_overdraws_reservation.py` shows it with a courier. One attempt with a relay of 0.3.0 as the only route did not: no issue was guaranteed within 60 s.
