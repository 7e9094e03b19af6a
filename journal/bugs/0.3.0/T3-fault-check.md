# T3: the fault check excused second saves after one damaged file, and used no issued key

A model found it by reading the checker. This file covers the fault check, and not the simulator.

- **Fix:** half of the writes have an issued key. After each wipe, restore and corruption, a client repeats the node's newest, median and oldest write with each
  kind of key, also with another body. The report counts those retries. One damaged file, or the restore of a copy that has the key, must give the first ids and the 422.
  An issued key never takes another body. A line is applied once, whether or not its entries name their request, and one key never has two applied bodies.
- **Reversals:** a node [reverses a retry](K13.md) that a view could not recognize. The check accepts that only for the writer's later copy of an applied line, and counts it.
- **Planted faults:** the last five tests of `crates/kumo-cluster/src/check/promises/tests/retries.rs`.
- **Planted in a real record:** declaring the wipes of seed 9208 as corruptions gave 18 violations of idempotency and 53 of P5.
- **Test on real processes:** `writes_with_both_kinds_of_key_are_repeated_after_each_kind_of_disk_loss` requires all six combinations.
- **Cost:** the record's format has version 2, so `--load-record` refuses an earlier record.
