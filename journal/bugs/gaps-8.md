# gaps-8: after a restore, the retry of a recovered write never succeeds

- **Found by** a model tester, on real processes.
- **Symptom:** the receipt was `not_found`, and a retry got `catching_up` after 30 s, as did the retry of a detached write.
- **Cause:** only a local record mapped old ids to new ones.
- **Fix:** ids no longer change; see [K5](k5.md). The retry of a detached write gets 503 `entry_detached` at once.
- **Tests:** `a_write_behind_a_damaged_one_is_detached_until_a_neighbour_supplies_that`.
- **Cost:** K5 is open again.
