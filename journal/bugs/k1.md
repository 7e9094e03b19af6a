# K1: a database outgrows its plan, and restored images confirm a second history

- **Found by** the project's records.
- **Cause.** The default plan was 4, and nothing enforced it, so images of the first three hubs of a larger database resumed.
- **Fix.** A new database states no plan (255, which the previous release also obeys), so no epoch resumes by itself. A
  promotion past a stated plan is refused by the admin's node and by the hub that answers its probe.
- **Tests.** `lost_disks::rebooted_hubs_without_a_plan_wait_for_the_operator`, `no_admin_promotes_past_the_plan_of_a_hub`
  (real processes), and `hub_changes::restored_images_do_not_resume_without_a_plan` (simulator).
- **Cost.** Three or four hubs now need `trust-disk` after a common power cut, unless they state a plan. An existing database
  needs `planned_hubs` to grow past 4.
- **Limit.** An image from before `planned_hubs` was raised, or from a database that had already outgrown its plan, still has
  the old plan. No later change reaches it; see [K9](k9.md).
