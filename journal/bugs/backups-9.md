# backups-9: moved hubs could not merge their former chain after a promotion

- **Found by:** A model tester.
- **Symptom:** As in backups-2, with two or more hubs and no removal.
- **Cause:** `preserve_demotions` read the pruned checkpoint of every role change.
- **Fix:** That of backups-2. It also reads no checkpoint before a member's first demotion.
- **Test:** `a_hub_without_the_checkpoints_of_shared_role_changes_merges_its_former_chain`.
- **Cost:** See backups-2.
