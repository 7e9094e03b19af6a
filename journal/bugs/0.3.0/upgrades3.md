# upgrades3: an owner on 0.3.0 and an upgraded holder passed one share back and forth

A model tester found it on dbf69b5f.

- **How it showed.** An idle, mixed fleet wrote two entries per second, and the holder often had no share.
- **Cause.** The releases divide a row differently. Under rules 5 the holder can return only its whole share, which the owner granted again.
- **Fix.** Under rules 5, a holder returns an excess only if the row has a deficit. No owner grants anything then.
- **Tests.** `fault_tests/escrow/old_owner_and_upgraded_holder_repeat_shares.py` failed first.
- **Cost.** Until the raise, a new holder waits for unreserved stock, as in 0.3.0.
