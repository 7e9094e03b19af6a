# K9: restored images of most hubs confirm over confirmed checkpoints

- **Found by** the project's records.
- **Cause.** A timer ended the wait of hubs that had all rebooted.
- **Fix.** By default no timer does: see [K1](k1.md). The status says that `trust-disk` is for disks that were not restored,
  and what to do otherwise.
- **Tests.** Those of K1. `hub_changes::known_issue_restored_images_of_all_planned_hubs_resume` shows what remains.
- **Cost.** That of K1.
- **No fix exists for the rest.** Hubs that lost power at time t, and hubs restored from images of time t, have the same
  bytes and receive the same messages while no later node is linked. A stated plan or `trust-disk` demands that the first
  resume, so the second do too. Only state outside the image, `durable_marker_directory`, separates them.
