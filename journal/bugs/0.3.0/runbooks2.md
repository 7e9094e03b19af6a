# runbooks2: The code of a second takeover is not enough for a new hub

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O27, and steps 2 and 5 of "Most hubs are gone".
- **How it shows:** A new hub runs `kumo recover accept` with the code that the second takeover printed. It gets no view, and its status asks for that same command. A device that missed both takeovers stays behind too. Accepting the first code as well ends it, but no message says which code is missing.
- **Cause:** `Takeover::list_earlier_codes` in `kumo-node/src/recovery/takeover.rs` stops at the first checkpoint with signatures, so it omits a takeover after which anything was confirmed.
- **Script:** `fault_tests/chain_recovery/second_takeover_omits_first_code.py`
- **Fix:** The printed code has every takeover of the chain. A node that has pruned the start of an epoch adds all codes that it has accepted. The status shows the first 8 digits of a missing code.
- **Test:** `a_device_that_missed_two_takeovers_reports_that_and_needs_only_the_last_code`.
- **Cost:** The code grows by 65 characters with each takeover.
