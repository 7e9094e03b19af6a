# Seed 1000912001388: a damaged hub hid its own stored writes (partly open)

- **Found by** a sweep of the simulator, on a9246189.
- **Symptom.** A hub's writes waited for an entry that damage had destroyed. Its view had the earlier and later ones, but lacked the
  12 of one log, which it stored.
- **Cause.** A view has the staged entries of those own logs that have a record, which excludes a clone's. Compaction separates a
  record from its entries, and a second damaged frame took only the record.
- **Fix.** A log's first entry names the previous log. If it does not name the preceding recorded one, a start takes the own staged
  logs that it names instead, ranks them just before it, and stores their records again.
- **Failed attempt.** Without storing them, the seed still failed: later damage took the entry that named the log.
- **Test.** `a_node_shows_the_staged_writes_of_earlier_logs_whose_records_are_lost`, which fails without the fix.
- **Cost.** A start loads one entry of each own log that is staged from its beginning.
- **Open.** If no stored entry names the log, as with the newest one, nothing tells it from a clone's or gives its rank. Its writes
  appear once their dependency arrives or is waived:
  `known_issue_a_node_hides_the_staged_writes_of_its_newest_log_if_its_record_is_lost`.
- **Also open.** In seed 1000912002572 on a9246189, one damaged segment takes a log's record and the entries of its successor. The seed
  fails with this fix too; on 4f30fc87 it passes only because the run differs. It has no directed test. Untried: give such a log the
  vacant rank after the recorded logs that its own first entry names. A membership change also leaves a rank vacant, so that could
  admit a clone's log.
