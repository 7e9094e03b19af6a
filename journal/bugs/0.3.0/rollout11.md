# rollout11: A mistyped database id was reported as a network fault

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** The status said "no peer is reachable", although the hub answered. A DNS failure was as invisible.
- **Cause:** The status had no dial errors.
- **Fix:** The status of a node without peers has the last error of up to three configured addresses. A refused protocol name means another database or release.
- **Also fixed:** `kumo_hub_contact_age_seconds` was absent on a node that had never reached a hub, so no alert fired. It is infinite there.
- **Test:** `a_node_that_has_never_reached_a_hub_reports_why`.
- **Cost:** None.
