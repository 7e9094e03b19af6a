# stress4: notes on long waybills took 850 MiB to index

A model tester found it on 2dee6307.

- **How it showed.** Peak memory on a hub and on a device.
- **Cause.** A batch ended by the bytes of its operations, and each posting repeats the note.
- **Fix.** A batch also ends at 16 MiB of postings.
  A hub also stores a run once the unindexed operations exceed 256 KiB, however few they are. Before, a reader of all sites failed while the
  last 1,024 entries had over 256 MiB of postings. That costs a read of those entries every 5 s.
- **Tests.** `index_batches.rs` in the goods model. `a_few_large_entries_are_stored_so_that_a_reader_need_not_replay_them` failed first.
- **Cost and limits.** Open: notes are still stored per line, so such a site index exceeds 32 MiB. Storing a note once needs another index format, which
  was not tried. Unconfirmed entries are still replayed in memory.
- **Failed attempt.** Larger blocks let zstd share notes between items, with no change of format. 850 waybills of 200 lines with random notes of 1 KB took
  82 MiB with blocks of 64 KiB, 25 MiB with 1 MiB, and 6.6 MiB with 4 MiB. With 1,000 lines that would still be about 33 MiB, and every card would decompress 4 MiB per run.
- **Expected failure.** `fault_tests/limits/site_index_stores_note_per_line.py` shows what remains.
