# raise-9: behind a 0.1.0 relay, `rules upgrade` blames the hubs

- **Found by** a model tester.
- **Cause:** such a relay forwards no query to a hub.
- **Fix:** without an answer, the command requests the raise anyway. That probes every hub for its rules version, and 0.1.0 forwards probes.
  A first attempt only named the relay in the error, so the tester's script still failed.
- **Test:** `an_admin_device_raises_the_rules_without_an_answer_to_its_query`.
- **Cost:** the command takes 8 s there. The automatic raise needs the list of all members, so it still waits for the relay's upgrade, as it must.
