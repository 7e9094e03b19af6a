# upgrades-5: history before a gap is unreadable on a wiped hub

- **Found by** a model tester, on real processes: a wiped hub was `current`, but answered `pruned` for entries that both
  peers served.
- **Cause.** The attempted fix of [quorum-7](quorum-7.md) copied checkpoints but not their outcomes. A request names only the
  first 131,072 missing outcomes, and those of the gap, which no node has, can fill it.
- **Open**, as part of quorum-7, whose test shows it. That attempt was undone, so the hub copies no such checkpoints and stays
  `recovering`. The outcome requests are unchanged; rotating past unanswered ranges was not tried.
