# disks10: Damage to the mirror's frames was not reported

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** After a zeroed sector, `problems` was empty.
- **Cause:** Only the WAL and the slots were described.
- **Fix:** An invalid or missing frame that both pairs of slots cover is listed as a repair.
- **Cost and limits:** Damage to the frames of the last sync equals a torn write, and is repaired without a report.
- **Test:** `crates/kumo-store/tests/storage/mirror.rs`: `damage_to_the_frames_of_the_mirror_is_reported_with_the_space_that_its_repair_needs`, `no_power_loss_is_reported_as_damage_to_the_mirror`
