# T1: the fault check accepted any 409 for a write

A model found it by reading the checker. A healthy node could have refused every write and passed P5.

- **Fix:** the record says which writes had the precheck. Only those may get a 409, and only with one of the precheck's 14 codes, or with
  `writer_revoked` on a removed device. A client's key is `retry_undecidable` only between a wipe or a restore and the reload. The reload is overdue 20 s after
  the node has shown a later write as confirmed, unless an outage interrupts that. An issued key is undecidable only after a restart and a whole period.
- **Planted faults:** in `crates/kumo-cluster/src/check/promises/tests/retries.rs`: `only_the_precheck_refuses_a_write_on_a_healthy_node`,
  `client_key_is_undecidable_only_between_its_loss_and_the_reload` and `issued_key_is_undecidable_only_after_a_restart_and_a_period`.
- **Wrong guess:** the first list lacked `writer_revoked`, which seeds 9101 and 7301 showed on removed devices.
- **Limit:** if a run starts before rules 6, a lost key may stay undecidable, since its entry may not identify it.
