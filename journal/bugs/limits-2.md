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

## Reads and deletions, under every version

That left conflicts, and values under versions 1 and 2, whose outcomes are released. One hub's peak was 12.9 GB, three times the values.

- **Fix:** once an entry has loaded 16 MiB, the slot table keeps only the hash of each further row, which is all that the digest
  needs. The rules get such a value from the store at each use. No outcome changes.
- **Undo:** a window exposes the stored row again instead of copying it. A spilled segment has only the hash, so undoing it discards
  the spill, and the tail is executed again.
- **Tests:** `one_entry_that_reads_or_deletes_many_large_rows_takes_bounded_memory` and
  `undoing_the_deletion_of_many_large_rows_takes_bounded_memory`. With a budget of 0,
  `batches_that_end_at_the_byte_limit_equal_a_plain_replay` caches no stored row at all.
- **Result:** a hub confirmed an offline device's deletion of 2,000 values of 65 KB with a peak of 60 MiB instead of 407 (one run each).
- **Cost:** those rows are read once more for each use. The overlay's format is version 4, so the first start executes a spilled tail again.
- **Rejected:** a limit on conflicts in rules version 4 would leave versions 1 to 3, and every other application.

## Batches that close many conflicts, under versions 1 and 2

- **Found by** a model, on real processes, with 500 conflicts of 400 KB under version 2. The limit of 128 MiB refused the batch on a node
  that had the conflicts. A device that lacked them saved it with `precheck=false`, and the merge raised the hub's peak to 1,015 MiB (one run).
- **Cause:** the writer measures only what its own view executes. A rejected batch, or a `conflict.correct` of an unknown id, executes nothing there.
- **Fix:** under those versions, a node refuses with a 413 a batch with more than 64 such decisions. No outcome changes.
- **Tests:** `a_rejected_batch_of_many_decisions_is_saved_only_after_the_upgrade` and
  `many_decisions_that_their_writer_has_not_measured_may_exceed_the_row_limit`.
- **Cost:** such a batch must be divided, even if its conflicts are small. A correction of over 64 conflicts without goods that another
  write has just closed is a 413 too.

## Writes, from protocol version 2 on

An entry that writes more than 32 MiB of values is rejected as `too_large`, in every application, and the engine stores none of the
excess. The test is `entries_that_write_up_to_or_beyond_the_limit_take_bounded_memory`. The largest accepted entry allocates 192 MiB there, with stores in memory.

## Still open in history that was confirmed before that

The values that one entry writes are in memory together. By reading, the ledger's are bounded by the entry's size and by 1,000
decided operations, except under version 2 and the preview's version 1. There, 1,000 decisions can write 1,000 tombstones of about
800 KB each, or flag their two million rows. In the expected-failure test
`known_issue_one_entry_that_writes_many_large_rows_takes_bounded_memory`, 48 MiB of writes allocated 224 MiB.

Those outcomes are released, so a fix must stream a transaction's writes to disk. That was examined, but not built. Spilling the slot table's values
alone bounds nothing: a layer, a window's records and a segment each lend their values as slices, so all would need a form on disk, with a
third store. The two million keys would stay in memory even then, because a transaction's slots must remain valid.

A limit cannot replace that work. Two histories that differ only in one such entry's last value have different confirmed rows, so every value must be computed
and stored. The exposure is closed, though: the raise is a leader's first checkpoint, so no further such entry can be confirmed, and each hub has already
executed the existing ones. A device that joins or returns skips them with a snapshot.
