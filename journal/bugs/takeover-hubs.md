# takeover-hubs: the manual's steps added no hub after a takeover

- **Found by:** A test that runs the recipe on real processes.
- **Symptom:** The promotion of a new hub failed for 90 s.
- **Cause:** Only `kumo join` passes the takeover's code on. A hub is created with `kumo init`, so it refused the chain.
- **Fix:** The recipe says to run `kumo recover accept` after each `kumo init`. A node must not accept a takeover by itself.
- **Test:** `the_recipe_for_a_takeover_keeps_every_write`.
- **Cost:** None.
