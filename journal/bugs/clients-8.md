# clients-8: a busy hub looks absent

- **Found by** a model tester.
- **Symptom:** with over 32 open queries, devices answered 410 `pruned`.
- **Cause:** a hub evicted even the running query, and every failure meant that there is no hub.
- **Fix:** the running query is never evicted. After a failure the device pings the hub, which answers outside the
  queue, and then reports 503 `hub_busy`.
- **Test:** `a_busy_confirmer_finishes_its_running_query_and_answers_pings`,
  `a_pruned_device_asks_a_hub_for_imports_of_the_first_release`.
- **Cost:** one round trip after a failed query. A hub of an earlier release answers no ping, so its overload is still a
  410.
