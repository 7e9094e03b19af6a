# holders-4: a backup made straight after the upgrade lacks the choice of legacy rows

- **Found by** a model tester, on real processes.
- **Symptom:** after a restore of that backup, a confirmed count changed from applied to rejected.
- **Cause:** the export did not wait for the history scan and the choice.
- **Fix:** a hub's backup waits up to 5 s for the choice, and is then refused with `catching_up`. Exports with `--from-checkpoint`, and those
  of a halted hub, are exempt, since recovery needs them without a quorum.
- **Test:** `a_hub_exports_no_backup_before_the_choice`.
- **Cost:** a database that went from rules 1 to 2 has no backup from an upgraded hub until the hubs have chosen.
