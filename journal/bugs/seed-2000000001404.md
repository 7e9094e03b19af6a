# Seed 2000000001404: a clone's view has an unexpected heads hash (open)

- **Found by** the simulator, in 1 of about 3,800 seeds that destroy both copies of a write.
- **Symptom.** Three processes share one key, and one of them is damaged repeatedly. An undamaged one fails with "equal orders have different
  heads hashes". At an earlier commit, the same seed reported entries that "follow a gap or a cycle" on that node.
- **Cause.** Not found. A node whose WAL and [mirror](../mirror.md) are both damaged follows the staged writes of every log of its key,
  a clone's too, which may join two branches of a forked log.
- **A lead from the trace.** The failing view is the first after the clone writes index 0 of a log in which the original had written other
  entries. So two views may have equal ids and different bytes, which the heads hash is meant to distinguish. The earlier view was not identified.
- **No fix was tried, and it has no test.**
