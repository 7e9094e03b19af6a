# stress6: The correction of 1,000 receipt lines of one waybill was always a 413

A model tester found it on 2dee6307.

- **How it showed.** All conflicts stayed open.
- **Cause.** A group was divided by its conflicts' bytes, and each correction rewrites the whole transit row.
- **Fix.** Batches also end at 8 MiB of rewritten transit rows.
- **Tests.** `large_group_correction_refused.py`.
