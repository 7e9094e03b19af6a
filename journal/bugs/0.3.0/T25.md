# T25: `pruned` passed for any history read, and the script runner passed with no scripts

A model found it by reading the checks.

- **Fix:** the record has the position of each history read. A node may lack it only after damage, after a possible fast-forward past it, or if it is over
  100,000 entries old and the node is a device or a former hub. That also bounds a hub's `catching_up` for history. A `current` hub never answers `pruned`.
  `scripts/run_fault_tests.py`, which replaced `check_known_issues.py`, fails with fewer than 120 cases.
- **Planted faults:** `crates/kumo-cluster/src/check/promises/tests/history_gaps.rs`. An empty list of cases exits with 1.
- **Limit:** a fast-forward counts as possible whenever the node passed a snapshot within 60 s after an outage.
