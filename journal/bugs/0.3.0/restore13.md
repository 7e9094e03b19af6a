# restore13: `recover follow` took the merged writes of retired logs for unmerged ones

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** After 140,000 process starts, it refused with "lacks 4503 writes", although all were merged.
- **Cause:** It took the length of a log that the downloaded chain had forgotten as 0.
- **Fix:** It asks a hub for those logs first. Without an answer, their writes count as unmerged, which is the safe side.
- **Test:** `fault_tests/chain_recovery/follow_counts_retired_logs.py`.
- **Cost:** A second pass over the exported bundle, and one request per 2,048 logs.
