# manual-2: moving the hubs discarded the shared history

- **Found by:** A model tester, on real processes.
- **Symptom:** After `follow` from a device whose history starts after the fork, no hub had any earlier entry.
- **Cause:** The prefix was copied only if the two histories overlapped.
- **Fix:** An entry that both chains confirmed without a merge shows that they share the checkpoints that its writer
  had. The hub copies those, if their chain state can also lead to the chosen one.
- **Test:** `a_moved_hub_keeps_the_shared_history_and_writes_only_after_its_earlier_writes`.
- **Cost:** The last shared checkpoints, which no shared entry follows, become part of the gap. No hash can prove more.
