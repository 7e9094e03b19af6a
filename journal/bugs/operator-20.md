# operator-20: hubs forget approvals of an admin when they restart

- **Found by** a model tester.
- **Symptom:** two of three hubs ran `recover admin`, with a rolling restart in between, and nobody became an admin.
- **Cause:** approvals were only in memory, and were sent once.
- **Fix:** a hub stores its own approval, and repeats it with its age to each hub that connects. It deletes the record
  once the approval has expired or taken effect.
- **Tests:** `an_approval_of_an_admin_outlasts_restarts_for_one_hour` and
  `an_approval_that_took_effect_does_not_count_again_after_a_restart`.
- **Cost:** a new record, and a request that earlier releases ignore. Across a restart, the wall clock measures the
  hour.
