# limits-2: one entry's rows have no size limit (partly fixed)

- **Found by** a model, while fixing [storage-1](storage-1.md). A model tester then reached it through the ledger's API.
- **Symptom:** one batch can name 66,000 stored values of 64 KiB. By reading, its 4 GiB aborted each node that executed
  it, at every start. The abort itself was not run.
- **Cause:** all rows that an entry uses are in memory together. Slot tables and layers had 32-bit offsets, and a
  spilled segment had to fit one frame of 1 GiB.
- **Fix:** offsets have 38 and 40 bits, and a blob may have several frames. The writer's node refuses, with a 413, an
  operation that uses more than 128 MiB of values in its own view. With the wider offsets, a hub confirmed the deletion
  of 66,000 such values, and restarted.
- **Tests:** `a_value_may_start_beyond_4_gib`, `content_of_several_frames_is_read_whole_or_reported_as_damaged` and
  `a_local_operation_that_reads_more_than_128_mib_is_refused`.
- **Cost:** an application must divide such an operation.
- **Rules version 3** rejects an entry whose keys hold more than 128 MiB as `overflow`, whoever wrote it. The ledger declares
  no keys for an entry that names over 2,048 values, and reads them one by one, so it stops at that limit. The test is
  `entry_that_names_too_many_bytes_is_rejected_before_they_are_read`.
- **Still open** under rules versions 1 and 2, whose outcomes are released, and for an application without such a rule, if the
  writer has not seen the values, runs an earlier release or has a stolen key. That hub's peak was 12.9 GB, three times the values.
  `known_issue_one_entry_that_reads_many_large_rows_takes_bounded_memory` shows it. By reading, 1,000 decisions can still
  name 1,000 conflicts of 1 MiB each under every version.
