# lifecycle-4: a restart right after the first bundle import leaves no view

- **Found by** a model tester.
- **Symptom:** an offline device stayed `catching_up` with the whole chain on its disk.
- **Cause:** the target of the first view was only in memory until the view reached it.
- **Fix:** the import stores the target as record `B` before it answers, and a start without a view or lost checkpoints
  restores it.
- **Test:** `an_offline_device_that_is_killed_right_after_its_first_import_has_a_view`.
- **Cost:** one more kind of record.
