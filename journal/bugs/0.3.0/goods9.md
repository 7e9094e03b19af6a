# goods9: a sheet's stamp matched another tablet's movement

A model tester found it on 2dee6307.

- **How it showed.** The leader set 90 instead of 80, and cleared the flag.
- **Cause.** The reconciler put a dated count after all that its writer had seen.
- **Fix.** It orders such a movement by verified time, and reads a row's postings back to the count's date.
- **Tests.** The script `stocktake_sheet_matches_other_movement.py`.
