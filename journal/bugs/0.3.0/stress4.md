# stress4: notes on long waybills took 850 MiB to index

A model tester found it on 2dee6307.

- **How it showed.** Peak memory on a hub and on a device.
- **Cause.** A batch ended by the bytes of its operations, and each posting repeats the note.
- **Fix.** A batch also ends at 16 MiB of postings.
- **Tests.** `index_batches.rs` in the goods model.
- **Cost and limits.** Open: notes are still stored per line, so such a site index exceeds 32 MiB. A reader of all sites fails while the last 1,024 entries have over 256 MiB of postings.
