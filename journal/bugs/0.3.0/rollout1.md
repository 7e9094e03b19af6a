# rollout1: opening stock cancelled the movements since its cut-off

A model tester found it on 2dee6307.

- **How it showed.** 100 and 100 instead of 150 and 70, with no flag.
- **Cause.** Each row was a count at the time of the import.
- **Fix.** The import takes `--counted-at`. Without it, the reconciler counts each unseen or earlier-dated movement after the
  import, and keeps the flag.
- **Tests.** The script `opening_stock_cancels_movements.py`.
