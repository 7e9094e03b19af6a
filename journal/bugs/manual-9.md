# manual-9: `follow` discarded the learned addresses

- **Found by:** A model tester, on real processes.
- **Symptom:** A tablet whose configured hub was removed reached no peer afterwards.
- **Cause:** `data/addresses` was not copied.
- **Fix:** `follow` copies it.
- **Test:** `a_node_that_follows_keeps_its_learned_addresses`.
- **Cost:** None.
