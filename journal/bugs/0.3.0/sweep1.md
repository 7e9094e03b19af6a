# sweep1: a hub that rebooted before it had the genesis record counted as wiped

- **Found by:** the simulator, in 10 of 3,600 fresh seeds on 55247d0b, such as 510000430 and 1510000007. No release has the bug.
- **How it showed:** hubs of the genesis record lost power before they had reached the founder. They then reported lost data, and a majority of them
  confirmed nothing until `trust-disk --accept-data-loss`.
- **Cause:** the fix of [rollout6](rollout6.md) treated every first disk without a boot marker as a possible image. Release 0.3.0 did so only on a
  founder, and on a disk on which no process had run.
- **Fix:** that distinction is back. The storage nonce shows that a process has run, and the first start syncs it.
- **Cost:** one fsync at the first start.
- **Test:** `hubs_that_reboot_before_they_receive_the_genesis_record_have_lost_no_data`, in `crates/kumo-sim/tests/scenarios/restart.rs`. It failed first.
