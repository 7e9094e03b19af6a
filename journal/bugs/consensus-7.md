# consensus-7: a withdrawn promotion completes

- **Found by** a model tester, on real processes: a request for `reader` did not end a pending promotion to admin and hub.
- **Cause.** The pending request compared roles, and `reader` is what its own enrolment had left.
- **Fix.** It compares the number of changes of each member. A node that appends a change also ends its own promotions of that member.
  Under rules 1, a request for `reader` on another admin's node is empty, and so is not noticed.
- **Test.** `stale_changes::a_request_for_the_reader_role_ends_a_pending_promotion` (simulator).
- **Cost.** A promotion waits until its enrolment is confirmed on the admin's node.
