# K46: One entry of a release up to 0.2.0 needs unbounded memory (D29)

- **Found by:** A model, by reading the records of release 0.3.0.
- **Cause:** The slot table and the layer each have all values that an entry writes, and lend them as slices. [limits-2](../limits-2.md) has the details.
- **Fix, for confirmed entries:** Both use a `SpillBuffer`. Once an entry of protocol 1 has 16 MiB of values, it moves to a mapped temporary file in
  `data/view/`, whose pages the kernel can evict. It still lends slices, so no rule or outcome changes. Later protocols never use a file. If the
  file cannot be extended, the buffer returns to the heap.
- **Test:** `one_confirmed_entry_that_writes_many_large_rows_takes_bounded_memory`. Without the fix, 48 MiB of writes allocate 208 MiB. A prototype
  allocated 4 MiB for both 48 and 192 MiB. These figures count the heap, not resident pages, and use the tests' application. No real ledger entry was run.
- **Cost:** The crate `memmap2`, one `unsafe` call, and a branch at each access to a value, which was not timed. The replay needs free disk space of a few
  times the values. A read error in that file ends the process.
- **Failed attempt:** The prototype also mapped the undo records of unconfirmed entries, and wrote their files in frames of 1 MiB. Confirming
  192 MiB then still allocated 384 MiB, since a segment is read whole, and `entries_that_write_up_to_or_beyond_the_limit_take_bounded_memory` failed.
  It also changed the format of blobs.
- **Open:** Such an entry has no bound while it is unconfirmed on a node (`known_issue_one_entry_that_writes_many_large_rows_takes_bounded_memory`).
  Its keys stay on the heap, and the posting index replays it in memory.
