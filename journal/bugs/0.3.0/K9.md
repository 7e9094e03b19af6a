# K9: a removed node without its receiver records and checkpoints uploaded nothing

- **Found by:** the simulator, with seed 1000717000070 on 0761318.
- **State:** release 0.3.0 already has the fix. A node without those records sends its own entries to confirmers.
- **Test:** `a_removed_device_uploads_writes_after_it_loses_checkpoints_and_receiver_records` loses each record and both, with no write in between.
