# disasters-1: a pruned relay stalled a 0.1.0 device on a slow link

- **Found by:** A model tester, on real processes.
- **Symptom:** With one chain, a write took 48 s at 256 kbit/s, and no snapshot came before.
- **Cause:** The fix of [k13](k13.md) requested four checkpoints, and 0.1.0 sends each with its whole pack.
- **Fix:** The relay requests them one by one, newest first, and stops at the first with an entry of a hub. Hubs
  restart, and so start new logs, before they confirm a second chain.
- **Rejected:** 0.1.0 has no request for a header, and a device sends no partial pack. Accepting writes before the
  comparison, or ending it at a byte limit, would trade confirmed writes for time.
- **Test:** `a_peer_of_version_1_is_asked_for_no_checkpoint_before_one_with_an_entry_of_a_hub`.
- **Cost:** The device still waits for one pack, and for up to four if only devices wrote them. A hub's entry that was
  unconfirmed in a backup can be on both chains, and then ends the comparison early.
- **Result:** The tester's script passes. The remaining wait has no fix, since a pack is the least that 0.1.0 sends of its chain.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
