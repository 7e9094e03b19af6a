# k3: a lost end of the WAL went unreported

- **Found by:** the project's records (simulator seed 722803784).
- **Symptom:** A truncated WAL was not reported after a power loss within 1 s of the write, or if `integrity/synced-end`
  was damaged too.
- **Cause:** As in [K2](k2.md). Also, an invalid record counted as absent, and a damaged slot silently yielded the
  previous value.
- **Fix:** As in K2. The record has two pairs of slots: an update fills one pair, so a torn update leaves two valid
  slots and one damaged slot loses nothing. Fewer than two valid slots are reported as a possible loss, and nothing is
  truncated then. The empty file `has-synced-end` distinguishes a deleted record from data of 0.1.0. The record is
  lowered only after the report of a loss is durable.
- **Test:** `kumo-store/tests/storage/synced_end.rs`.
- **Cost:** A destroyed record is reported, and makes a hub `recovering`, even if the WAL is intact.
