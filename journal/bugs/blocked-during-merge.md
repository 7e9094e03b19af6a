# A truck's device reported confirmed entries as blocked

- **Found by** a model, in the merge benchmark. For 100 s, the status said that saved entries "cannot be confirmed".
- **Cause.** An entry counted as missing if no peer offered it. No peer offers a confirmed entry, and the device had yet to download its checkpoint.
- **Fix.** A device reports no blocked entries while its peers report more checkpoints. It names that lag instead.
- **Test.** `a_device_that_lacks_checkpoints_does_not_report_confirmed_entries_as_blocked`.
