# first-expiring-scans: One request blocked a hub for minutes

A model tester listed it as a lead on 2dee6307, and a model developer reproduced it.

- **How it showed.** 10,000 `first_expiring` issues of an item with 10,000 lots got no answer in 180 s.
- **Cause.** Each issue scans its item's lots on the core thread, and nothing limited their sum.
- **Fix.** A write starts no further scan after 1,000,000 rows, and is a 413.
- **Tests.** `first_expiring_blocks_node.py`, which failed first.
- **Cost and limits.** Such a request must be divided. One at the limit still blocks the node for seconds. A cache of the candidates would avoid
  the limit, but every other operation of the write would have to update it.
