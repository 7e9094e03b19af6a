# scale2: a group's preview depends on the history that a node keeps (open; not attempted)

A model tester found it in [the large record](large-record.md).

- **How it shows.** A device that had fast-forwarded previewed a loss of 36, and 21 other nodes one of 34. It did so again from its saved directory. The correction was not run.
- **Likely cause.** `list_missed_entries` in `audit/competitors.rs` returns nothing for pruned history, so no amendment of a split delivery is drafted. The correction uses the same draft, so it would post other figures than on a hub.
- **Test.** None yet.
