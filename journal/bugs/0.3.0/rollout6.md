# rollout6: A tablet that rebooted before its first start could not spend its share

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** It answered "this node may have lost writes", and its status said nothing.
- **Cause:** Without the boot marker of `init`, its empty disk counted as wiped.
- **Fix:** The record `unused-key`, which no copy of files reproduces, now shows a first disk on every node, as it did on a founder. Its votes still count as lost. An offline device with a real pending loss says so in its status.
- **Cost and limits:** A disk image from before the first start, restored with a reboot, is now undetected like any later image. A really restored device at a site without a link still needs a hub or `override_escrow`.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_device_that_reboots_before_its_first_start_has_lost_nothing`
