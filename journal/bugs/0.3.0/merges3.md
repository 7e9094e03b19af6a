# merges3: A failed join later removed the site limit that an admin had set

- **Found by:** A model tester. It was a regression of the last fix in [rechecks1](rechecks1.md).
- **How it showed:** Two joins failed. An admin limited the name to `north`, and added the key. When the first inviter reconnected, the device had every site.
- **Cause:** An invitation's limit records the one that it replaces, but recorded a limit of the name like no limit. A failed join with sites had the same fault.
- **Fix:** It records a hash of the name's limit too, so a later one rejects it.
- **Cost:** A join fails, and must be repeated, if an admin changes the name's limit at the same time.
- **Tests:** `late_limit_of_a_failed_join_replaces_no_later_limit_of_its_name` and `fault_tests/access/failed_join_removes_site_limit.py`. Both failed first.
