# A power loss takes back a removed device's `writer_revoked`

- **Found by** a model, while it restored the checks of removed devices. It was shown in the simulator only.
- **Symptom.** A removed device showed a write as `writer_revoked`, lost power, and then showed it as applied again.
- **Cause.** The view applied the hub's revocation on receipt, before its record was synced. No checker required that a
  revocation stays.
- **Fix.** The view gets the revocation once that record is durable.
- **Tests.** `a_power_loss_takes_back_no_revocation_that_a_device_has_shown`. In every simulator run, only a further checkpoint
  or a disk loss may now end a revocation that a view has shown.
- **Cost.** One fsync of delay. On a full disk, the view shows the revocation only once it can be stored.
