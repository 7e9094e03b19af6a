# disasters-3: a merge undid an admin's later role assignment

- **Found by:** A model tester, on real processes.
- **Symptom:** After `follow --merge-later`, a hub assigned `reader`, and the merge restored `admin`.
- **Cause:** The guard of [manual-5](manual-5.md) covered only operations.
- **Fix:** It also covers enrolments and role assignments. Removals stay possible, since a merge keeps them. So does
  `--readmit`, which a stopped merge can require; a later merged change of that member overrides it.
- **Test:** `a_node_saves_no_write_or_role_before_the_entries_that_it_had_shown`.
- **Cost:** Such a node enrols nobody until the merge.
