# Seeds 1000913005172 and 1000915001871: a damaged node's view lacked its own staged writes

- **Found by** the simulator, at 610b9895 and 23df0f80: "Liveness: node 1 has a view of Some((92, 90)), not 92".
- **Symptom.** Several WAL segments of one node were damaged in turn. Its view lacked stored writes of its own that waited for lost entries.
- **Cause.** Damage took the record of a log, and no stored entry named that log ([seed-1000912001388](seed-1000912001388.md)).
- **First fix.** The file `own-logs-1` had a second copy of those records. It could be damaged too.
- **Fix.** The [mirror](../storage/mirror.md) has the records and the writes. Without it, the node shows the staged writes of every log of its key.
- **Tests.** `a_node_restores_the_records_of_its_logs_from_the_mirror` and
  `a_node_shows_its_staged_writes_although_their_records_and_the_mirror_are_lost`.
