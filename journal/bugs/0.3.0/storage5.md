# storage5: After `acknowledge-loss`, a tablet spent an unconfirmed share twice

- **Found by:** A model tester.
- **How it showed:** Offline, with no flag.
- **Cause:** The acknowledgment dated the loss at the present checkpoint count, which a later, unconfirmed grant has too.
- **Fix:** Acknowledging destroyed writes starts the recovery of a restore, which ends only once hubs have confirmed a later entry of the node.
- **Cost and limits:** Such a device gives no guarantee and spends no protected stock until then.
- **Test:** `fault_tests/escrow/acknowledged_loss_spends_share_twice.py`
