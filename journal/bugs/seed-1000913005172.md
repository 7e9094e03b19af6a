# Seeds 1000913005172 and 1000915001871: a damaged node's view lacked its own staged writes

- **Found by** the simulator, at 610b9895 and 23df0f80: "Liveness: node 1 has a view of Some((92, 90)), not 92".
- **Symptom.** Several WAL segments of one node were damaged in turn. Its view lacked stored writes of its own that waited for lost entries.
- **Cause.** Damage took the record of a log, and no stored entry named that log ([seed-1000912001388](seed-1000912001388.md)).
- **Fix.** The file `own-logs-1` has a second copy of those records, from which a node with reported damage restores them.
- **Rejected.** Showing every unrecorded log of the node's key after damage: it can be a clone's, and nothing gives its rank. Failing
  the write if the copy fails: a start recognizes an outdated copy instead.
- **Test.** `a_damaged_node_restores_the_records_of_its_logs_from_their_copy`. The new file changes every seed's run, so a temporary build kept
  the copy in memory instead. Both seeds passed with it.
- **Cost.** Two more fsyncs at the first write of each process.
- **Open.** The copy can be damaged too: `known_issue_a_node_hides_the_staged_writes_of_its_newest_log_if_its_record_and_the_copy_are_lost`.
