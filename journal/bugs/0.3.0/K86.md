# K86: A running clone of an admin's node removed its hub candidate

- **Found by:** A model, in the project's records of release 0.3.0.
- **Cause:** A node removes each of its candidates for which it has no request, and the other copy had the request.
- **Fix:** It removes none while two processes are seen to use its key.
- **Test:** `a_clone_of_the_sponsor_does_not_remove_its_candidate`.
- **Cost:** An abandoned candidate keeps its read access until 30 s after one copy stops.
- **No fix for the rest:** A copy that starts while the original is offline gets the same messages as a restored node whose original is destroyed. The second must remove the candidate (`known_issue_an_undetected_clone_of_the_sponsor_removes_its_candidate`). Repeating the command promotes the hub.
