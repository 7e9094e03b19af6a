# disasters-5: a moved hub wrote ahead of another node's entry

- **Found by:** A model tester, on real processes.
- **Symptom:** The hub showed `open`, moved and wrote `closed`. The merge restored `open`.
- **Cause:** `follow` recorded only the ends of the node's own logs.
- **Fix:** It records every log, up to the entries that the view can have shown.
- **Rejected:** Accepting writes that depend on the unmerged entries: the view lacks those, so checks and tentative
  outcomes would ignore them. This was judged by reading.
- **Test:** `a_node_saves_no_write_or_role_before_the_entries_that_it_had_shown`.
- **Cost:** Every node that leaves a bundle refuses writes until the merge. Merging before `follow` avoids that.
