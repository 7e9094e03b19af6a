# restore3: a merged chain's movement ignored the chosen chain's counts

A model tester found it on 2dee6307.

- **How it showed.** A confirmed 40 instead of 70, with no flag.
- **Cause.** Its period came from the other chain.
- **Fix.** Under rules 6, a movement in a checkpoint with a gap has missed every count that its row records.
- **Tests.** The script `merged_movement_ignores_count.py`.
- **Cost and limits.** A waiver's checkpoint also sends its counted rows to the reconciler.
