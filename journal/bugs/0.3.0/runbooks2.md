# runbooks2: The code of a second takeover is not enough for a new hub

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O27, and steps 2 and 5 of "Most hubs are gone".
- **How it shows:** A new hub runs `kumo recover accept` with the code that the second takeover printed. It gets no view, and its status asks for that same command. A device that missed both takeovers stays behind too. Accepting the first code as well ends it, but no message says which code is missing.
- **Cause:** `Takeover::list_earlier_codes` in `kumo-node/src/recovery/takeover.rs` stops at the first checkpoint with signatures, so it omits a takeover after which anything was confirmed.
- **Script:** `fault_tests/runbooks/second_takeover_omits_first_code.py`
- **Status:** Open
