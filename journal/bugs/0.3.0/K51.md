# K51: A hub candidate keeps its read access if its admin's node is destroyed

- **Found by:** A model, in the project's records of release 0.3.0.
- **No fix:** In one execution the admin's node is destroyed, and in the other it is offline and later completes the promotion. The hubs get the same messages until it returns, so a timeout would fail the second. Removing the candidate or that admin decides it.
- **Test:** `known_issue_a_candidate_keeps_its_access_while_its_sponsor_is_gone`.
