# D34: A database of an earlier release had a plan that nobody had chosen

- **Found by:** A model, by reading the records of release 0.3.0.
- **How it showed:** Restored images of its three or four hubs confirmed a second history by themselves.
- **Cause:** A genesis record without a plan implied one of 4.
- **Fix:** With one first hub, only a stated plan lets rebooted hubs resume. The limit of four hubs stays, since an image may have an earlier program, which still resumes.
- **Cost and limits:** After a common power cut, such hubs need `trust-disk`, unless they have `planned_hubs = 4` or durable markers.
- **The two executions:** Hubs that lose power at time t, and hubs that are restored from images of time t, have the same bytes and messages. A stated plan or `trust-disk` demands that the first resume, so the second do too.
- **Test:** `crates/kumo-sim/tests/scenarios/hub_changes.rs`: `restored_images_of_a_database_of_an_earlier_release_do_not_resume`
