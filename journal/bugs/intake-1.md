# intake-1: a damaged relay stopped its camp from exchanging writes

- **Found by:** A model tester, on real processes.
- **Symptom:** The relay was ahead and could not supply a checkpoint. Two intact devices exchanged no write, and both issued the same stock.
- **Cause:** The fix of [k24](k24.md) refused every entry from a device whose last checkpoint this node had not reached.
- **Fix:** It refuses only runs with an entry that follows more checkpoints than both are known to share: those that the
  device compared when they linked, and those that it has supplied since. If checkpoints came from elsewhere and the chain then
  stands still for 30 s, the node closes the link, since only a new one compares again. Requests wait until the link has carried no large message for 2 s.
- **Rejected:** Using the node's own count as the bound. It may have those checkpoints from the other chain.
- **Test:** `a_relay_that_cannot_supply_its_checkpoints_passes_on_a_write_that_precedes_them`.
- **Cost:** Refused entries were requested repeatedly, which caused [camps-1](camps-1.md).

[Terms](../replication/terms.md) have since replaced the refusal of such entries.
