# trips6: After an amended dispatch, a reduced part leaves goods in transit

A model tester found it on real processes.

- **State:** Open.
- **Severity:** Low, in plain use. The fix of parts2 is incomplete. The row has `excess_goods`. `kumo-start` books a false loss instead.
- **How it shows:** A dispatch is amended from 110 to 100. A part of 60 is typed as 70, and the last 40 arrive. After the part's amendment, 10 stay in transit, and can be received again.
- **Promise:** `docs/ledger.md`, "A receipt with excess goods also follows an increased dispatch or a reduced part".
- **Cause:** `crates/kumo-ledger/src/rules/line_records.rs:438` needs `balance == net_increase`. That sum includes the dispatch's amendment (`:212`), which the last receipt had already seen.
- **Script:** `fault_tests/trips/reduced_part_stays_in_transit.py`
