# restore10: An older backup ended a wiped hub's catch-up

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** The hub served 5 of 30,006 confirmed entries while linked to two ready hubs.
- **Cause:** The bundle's count replaced the target that the peers had reported.
- **Fix:** The target is the greater of both, and a bundle no longer ends the wait for the peers' unconfirmed entries. After a restart, the count of an earlier import applies only after the search for peers.
- **Failed attempt:** The first fix counted only peers that were linked when the import ended. Under load, the script found the hub ready with no link. The greatest report now outlasts its link: a hub waits for a peer or `trust-disk`, and a device for at most 60 s.
- **Cost and limits:** A peer that has never reported to this process is not awaited. Such a restart takes up to 5 s longer.
- **Test:** `crates/kumo-replica/src/local_log/readiness.rs`: `an_older_bundle_does_not_lower_the_target`
