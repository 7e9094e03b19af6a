# clients-6: Silent DNS blocked an offline device's API

- **Found by:** A model tester.
- **Symptom:** Reads and larger writes took 20 to 40 s.
- **Cause:** Name lookups filled tokio's blocking pool, which requests use too.
- **Fix:** Each name is resolved on its own thread, which concurrent dials share.
- **Test:** kumo-transport `loopback`: `host_names_are_resolved_outside_the_blocking_pool`.
- **Cost:** One thread per name that is being resolved.
