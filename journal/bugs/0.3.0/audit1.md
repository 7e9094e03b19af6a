# audit1: Further damage erased the report of destroyed writes

- **Found by:** A model tester.
- **How it showed:** The tablet then issued its share again as `guaranteed`.
- **Cause:** That of [storage4](storage4.md).
- **Fix:** The same.
- **Test:** `fault_tests/storage/wal_damage_erases_loss_report.py`, and `further_damage_to_the_wal_keeps_the_report_of_destroyed_writes` in `crates/kumo-store/tests/storage/mirror.rs`
