# K13: A retry counted twice after a wipe (D1)

- **Found by:** A model, by reading the records of release 0.3.0. `kumo check --seed 7301` had shown it.
- **How it showed:** A wiped device without its own history and without a hub got the retry of a movement under a client's key, older than its member's newest 256. The row had it twice, with a flag.
- **Cause:** The view forgets older fingerprints, and applies a movement that it cannot classify. Nothing used what the later reload of keys showed.
- **Fix:** At the end of a reload, the node records each of its writes that has the 80 bits of another attempt. Once both are confirmed, it saves an `entry.reverse` of the one that is later in the order, unless a clerk has decided either ([restarts4](restarts4.md) narrows that). The flag stays, since a clerk may be reversing the first attempt offline.
- **What was considered:** Refusing such writes stops every client's key on an offline, wiped device. A scan by the leader needs no surviving device, but reads two weeks of history for each flagged row.
- **Cost and limits:** History has both attempts and the reversal. The row is too high or low, and flagged, until the device reaches a hub. It stays so if the device never does, for a count, and under rules 5, whose tags prove no retry. Seed 7301 was not rerun.
- **Test:** `crates/kumo-cli/tests/interface/retries/reversals.rs`
