# lastfixes2: a second start after history damage flagged protected rows

A model tester found it on 1b8235ea. Release 0.3.0 passes.

- **How it showed.** A node restarted before it had refetched its damaged checkpoints, and then flagged every protected row that it could spend.
- **Cause.** The first start had marked the damage as handled, so the second took the shorter chain for a restore.
- **Fix.** A chain that is still short of its recorded damage counts as damaged. The boot marker still shows a replaced disk.
- **Tests.** `fault_tests/storage/repaired_history_flags_rows.py` failed first.
- **Cost.** None.
