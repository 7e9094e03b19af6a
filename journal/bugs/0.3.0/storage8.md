# storage8: after a chain merge, the reconcile erased the chosen chain's movements

A model tester found it on 55247d0b.

- **How it showed.** A count of 100 on the abandoned chain, and an issue of 30 a day later on the chosen one, ended as 100 with no flag.
- **Cause.** The reconciler took the count's `checkpoint_count`, which is that of the other chain, as proof that its writer had seen the issue.
- **Fix.** An entry in a checkpoint with a gap proves nothing by its checkpoints or counters. Only verified clocks order it, as for a dated count.
- **Rejected option.** Clamping the count to the split: the chain does not record where the chains split.
- **Cost.** Such a count keeps its flag if any movement is within 13 minutes of it. That includes counts that share a checkpoint with a waiver.
- **Test.** The script `merged_count_erases_later_movement.py`.
