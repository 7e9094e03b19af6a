# manual-5: a moved hub's new write was ordered before its earlier one

- **Found by:** A model tester, on real processes.
- **Symptom:** Between `follow --merge-later` and `choose-chain`, the hub confirmed a value that its earlier write then
  overwrote.
- **Cause:** Nothing recorded that earlier writes were pending.
- **Fix:** `follow` records the ends of the node's own unmerged logs. The node refuses operations until its chain has
  them. [disasters-3](disasters-3.md), [4](disasters-4.md) and [5](disasters-5.md) widen this guard.
- **Test:** `a_moved_hub_keeps_the_shared_history_and_writes_only_after_its_earlier_writes`.
- **Cost:** Such a node answers writes with `catching_up` until the merge.
