# K6: damage after the one scrub is never found

- **Found by** the project's records (seed 200091216).
- **Cause.** A hub read its history once per process.
- **Fix.** The scrub starts again when it ends. A hub with known damage no longer reports complete history.
- **Tests.** `hub_changes::a_running_hub_repairs_unread_damage_before_the_other_copies_are_lost` (simulator).
- **Cost.** Each hub reads about 128 KiB or 32 checkpoints a second, always.
- **Limit.** Damage stays unknown for up to one pass, which takes about 9 hours per million checkpoints.
