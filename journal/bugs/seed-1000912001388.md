# Seed 1000912001388: a damaged hub hid its own stored writes

- **Found by** a sweep of the simulator, on a9246189.
- **Symptom.** A hub's writes waited for an entry that damage had destroyed. Its view had the earlier and later ones, but lacked the
  12 of one log, which it stored.
- **Cause.** A view has the staged entries of those own logs that have a record, which excludes a clone's. Compaction separates a
  record from its entries, and a second damaged frame took only the record.
- **Fix.** A log's first entry names the previous log. If it does not name the preceding recorded one, a start takes the own staged
  logs that it names instead, ranks them just before it, and stores their records again.
- **Failed attempt.** Without storing them, the seed still failed: later damage took the entry that named the log.
- **Replaced** by the [mirror](../storage/mirror.md): `a_node_restores_the_records_of_its_logs_from_the_mirror`.
- **Cost.** A start loads one entry of each own log that is staged from its beginning.
- **Remainder.** If no stored entry names the log, as with the newest one or in seed 1000912002572, nothing here tells it from a clone's.
  A [copy of the records](seed-1000913005172.md) covers that.
