# sweep2: the retry of a destroyed write was answered as saved, and saved nothing

- **Found by:** the simulator's first retries after a loss of data (`--late-retries`), in 17 of 200 seeds from 2000522000000 on. It was not run on real processes.
- **How it showed:** damage destroyed both copies of a write, and left the record of its key. The manual says to enter such writes again. Under the
  same key, the replica answered with the id of the destroyed entry, which was never confirmed. By the code, HTTP then answers 503 for good, and the library succeeds.
- **Cause:** a key and its entries share a frame when they are written, but a rewritten mirror separates them. The retry trusted the record alone.
- **Fix:** on a node that has had a loss, the record counts only while its entries are stored and not waived. Otherwise the retry is saved again, as
  after a wipe, and the views count it once if the first attempt returns.
- **Cost:** while such a node also lacks checkpoints or its own retired logs, it cannot tell, and answers `catching_up`.
- **Test:** `the_retry_of_a_destroyed_write_is_saved_again_and_counts_once`, in `crates/kumo-sim/tests/scenarios/range_waivers.rs`. It failed first.
