# history7: A restored hub replayed a receipt from its old view

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** It reported a confirmed rejection as `tentative` and `applied`, while it refused reads.
- **Cause:** A retry read the stored view without the check that reads have.
- **Fix:** `check_replay` answers `catching_up` with `possibly_saved`.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_restored_hub_replays_no_receipt_while_it_refuses_reads`
