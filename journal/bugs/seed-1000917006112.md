# Seed 1000917006112: a hub hid own writes that a peer had returned

- **Found by** a sweep of the simulator, on 62d7e10e: "Liveness: node 1 has a view of Some((97, 94)), not 97".
- **Symptom.** A hub's writes waited for a lost entry. Further damage took three of them, and another hub returned those. Its view lacked them.
- **Cause.** The view has an own log only up to the end that the start found on the disk, since a clone may have continued the log.
- **Fix.** A process that starts with unacknowledged damage shows its recorded logs up to their stored ends.
- **Test.** `a_hub_shows_its_staged_write_that_damage_took_and_a_peer_returned`, which fails without the fix.
- **Cost.** Such a process can show the staged entries with which a copy of its memory continued one of those logs.
