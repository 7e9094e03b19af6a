# rollout12: a report did not name a tablet that an admin had moved

A model tester found it on 2dee6307.

- **How it showed.** `issued` was 0 of 30, with no warning before or after the merge.
- **Cause.** The report filtered by present rights, and ignored conflicts.
- **Fix.** It also names a writer that last reported the site, and has `open_conflict_count`.
- **Tests.** `report_gaps.rs`: `a_report_names_a_moved_device_and_then_its_conflict`.
- **Removed writers.** A node keeps a member's last contact and the time of its removal. A report names a writer that was out of contact then,
  unless the period starts after the removal. `a_report_names_a_writer_that_was_offline_at_its_removal` failed first.
- **Cost and limits.** One small record per removal. Such a writer stays named after it has uploaded its work. Open: a moved member that never
  reported this site is not named, nor is one whose removal precedes the node's upgrade or its data.
  A hub that is upgraded from 0.3.0 does name such a writer, from its record of contacts. One from 0.1.0 has none, which
  `report_omits_writer_removed_before_upgrade.py` shows as an expected failure.
- **Expected failure.** `fault_tests/reports/report_omits_moved_writer_of_other_lan.py` shows what remains.
