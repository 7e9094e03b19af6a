# K28: A restored and rebooted hub served its old view (D31)

- **Found by:** A model, by reading the records of release 0.3.0.
- **How it showed:** Its confirmed length fell below one that it had served.
- **Cause:** A reboot clears the marker with that length. A hub that knew of its loss served reads after a search of 5 s, and a restored image at once.
- **Fix:** `local_log/hub_reads.rs`. One of three or more hubs that knows of a loss serves reads only once an entry of its process is confirmed, after `trust-disk`, after a bundle that reaches the end of its chain, or once it has the checkpoints of every other hub, of which one serves reads. Any rebooted hub first fetches the checkpoints that a majority, or the hubs that it finds in 5 s, report.
- **Cost and limits:** Such a hub without a quorum accepts writes and serves no reads. After a reboot, reads wait up to 5 s for other hubs, and up to 10 minutes for their checkpoints.
- **The two executions:** An isolated hub that is rebooted at time t, and one that is restored from an image of time t, have the same bytes and messages. The first must serve reads, so the second does. So do an offline device, and a hub of one or two, for which no majority is left to ask.
- **Test:** `crates/kumo-sim/tests/scenarios/known_losses.rs`: `a_restored_and_rebooted_hub_serves_no_read_until_it_reaches_a_quorum`, `a_hub_that_is_restored_from_an_image_serves_no_read_before_it_has_the_checkpoints_of_reachable_hubs`
- **Expected failure.** `fault_tests/backups/restored_hub_image_serves_old_view.py` shows what remains.
