# upgrades-5: history before a gap was unreadable on a wiped hub

- **Found by:** A model tester, on real processes.
- **Symptom:** A wiped hub was `current`, but answered `pruned` for entries that both peers served.
- **Cause:** A request names only the first 131,072 missing outcomes, and those of the gap, which no node has, filled
  it. A range that reached into the gap was not served at all.
- **Fix:** Unanswered ranges move to the end of the list, and the scan continues past them. A hub serves the stored
  parts of a range.
- **Test:** `a_new_hub_serves_the_entries_around_a_gap_in_one_log`.
- **Cost:** Parts are served only to this release, since an earlier one could replace a longer row with them.
