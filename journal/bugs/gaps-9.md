# gaps-9: a snapshot hides a fork whose losing branch is on a neighbour

- **Found by** a model tester, on real processes.
- **Symptom:** the forked key stayed a writer.
- **Cause:** a fast-forward kept the signed ends of only the own logs.
- **Fix:** it keeps those of every writer, and has a hub compare each. Own branches come first.
- **Tests:** `a_neighbour_that_returns_through_a_snapshot_reports_the_losing_branch`.
- **Cost:** one record and one query for each unconfirmed log that a snapshot extends, at one query per 3 s.
