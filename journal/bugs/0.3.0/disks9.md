# disks9: A damaged first chain state was never repaired

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** A removed device kept showing its rejected write as applied, since the hub could not build its revocation.
- **Cause:** `read_stored_state` had no state to replay from.
- **Fix:** It replays from the genesis record.
- **Cost and limits:** The damaged bytes stay in the file.
- **Test:** `crates/kumo-store/tests/storage/history.rs`: `the_genesis_record_replaces_a_damaged_first_chain_state`
