# K25: a restart drops a pending promotion

- **Found in** the project's records.
- **Symptom:** adding a hub returned a 202. After a restart of the admin's node, the new member stayed a reader.
- **Cause:** the request was only in memory.
- **Failed attempt:** the node stored the request before the 202, and retried it behind a confirmed empty entry. That
  revived withdrawn promotions ([clones-1](clones-1.md)), so it was undone. Rules version 3 alone does not help: an admin
  on 0dcaae3 still changes members under it, and still omits the withdrawn member from its entry.
- **Fix:** the request is stored again, and the node searches the checkpoints after the enrolment. A stored request ends at
  any entry that may hide a withdrawal: an empty membership entry, any membership entry before rules version 3, or a
  checkpoint that the node cannot read. No confirmed outcome changes.
- **Tests:** `a_pending_promotion_completes_after_a_restart`,
  `a_stored_promotion_ends_after_an_entry_that_may_hide_its_withdrawal`, and the test of clones-1 (simulator).
- **Cost:** in those doubtful cases the request must be repeated, as before.
- **Limit:** under rules version 3, an admin on 0dcaae3 can withdraw a promotion unseen in one request that also changes
  other members. A running process has the same gap.
  Its entry is byte for byte that of a request without the withdrawal, so no node can tell them apart. Ending the promotion
  at every membership entry would instead drop promotions that nobody withdrew. The expected failure is
  `known_issue_a_promotion_survives_a_withdrawal_that_the_preview_omits_from_a_larger_change`.
