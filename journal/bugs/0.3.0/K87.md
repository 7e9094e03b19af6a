# K87: Damage to the WAL or the mirror was found only at a start

- **Found by:** A model, by reading the records of release 0.3.0.
- **How it showed:** By reading: a second fault in that time could take the last copy of a write.
- **Cause:** Nothing read those files while the node ran.
- **Fix:** Each hour, a thread rereads their synced frames past the page cache. On damage it requests the restart that repairs one from the other, which `kumo serve` carries out.
- **Cost and limits:** One read of the WAL and the mirror an hour. A hub's history still takes 9 hours per million checkpoints, but has a copy on each hub. No test runs the hourly thread.
- **Test:** `crates/kumo-store/tests/storage/mirror.rs`: `a_scrub_finds_damage_to_either_copy_while_the_storage_runs`
