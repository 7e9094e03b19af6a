# aged5: one late use of a key made a long backlog undecidable

A model tester found it on 2dee6307.

- **How it showed.** After one key was used across a restart, a later absence of two periods rejected the device's tasks,
  reservations and values.
- **Cause.** One row per member recorded late uses, for all series.
- **Fix.** Request version 2 records them by series. The member's row from before the raise is still read.
- **Tests.** `a_late_use_of_one_series_leaves_an_old_backlog_of_another_decidable`.
- **Cost and limits.** One permanent row of about 20 bytes per series that has a late use.
