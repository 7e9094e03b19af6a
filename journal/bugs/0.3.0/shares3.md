# shares3: a later enrolment restarted a finished wait for a protection

A model tester found this regression of [D3](D3.md).

- **How it showed.** At a site whose only tablet was its owner, enrolling a laptop stopped the protected stock. Removing it flagged the rows.
- **Cause.** Only a grant ends the wait for good, and that site has none. The rows showed only the period in which the protection was confirmed,
  so every member that was enrolled in that period counted.
- **Fix.** An acknowledgement records whether its writer has the protection as confirmed. Its checkpoint count then bounds the enrolments
  that count. The default owner writes one if nobody else has.
- **Rejected on paper.** An entry that ends the wait at each site without holders. It needs one per site and item, and a later
  enrolment would still prolong an unfinished wait.
- **Tests.** `fault_tests/escrow/later_enrolment_restarts_protection_wait.py`, and
  `protection_does_not_wait_for_a_member_that_was_enrolled_after_its_confirmation`.
- **Cost.** At most one more entry per protection of existing stock, also on an only hub.
