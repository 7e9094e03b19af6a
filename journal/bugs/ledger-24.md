# ledger-24: Spellings that 0.1.0 stored were resolved wrongly

A model tester found it. An acceptance with a listed handoff's lot `"B2 "` did not close it. An emptied lot still captured its spelling.

**Cause.** `is_stored` looked only at stock rows, including empty ones.

**Fix.** An acceptance also keeps the spellings of the open handoffs of its name. Empty rows do not count.

**Test.** `crates/kumo-ledger-frozen/tests/ledger/spellings.rs`.

**Cost.** None.
