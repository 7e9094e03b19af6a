# fixes2: One hub's wrong clock makes a device with a correct clock issue an expired lot

- **Found by:** A model tester, on real processes of 2bcb908f. Release 0.3.0 does not have it: it came with [rights8](rights8.md).
- **Promise:** G1 allows any clock, and the precheck refuses an expired lot. `docs/ledger.md` now says that a hub's clock decides the day.
- **How it shows:** One of three hubs is 400 days behind. Its tablet, whose clock is correct, issues a lot that expired 30 days ago, also after it has gone offline. The hub's status lists no problem or warning about its clock.
- **Cause:** `ClockState::get_hub_offset_ms` applies the last sample whenever the two clocks disagree, whether or not another hub agrees with that hub. One wrong clock thus decides expiry for all of that hub's devices.
- **Script:** `fault_tests/clocks/wrong_hub_clock_issues_expired_lot.py`
- **Fix:** The later of the device's and the hub's clock decides expiry. A hub whose clock is ahead therefore makes its devices refuse usable lots. `hub_clock_that_is_behind_makes_no_lot_usable` in `spenders.rs` tests it.
