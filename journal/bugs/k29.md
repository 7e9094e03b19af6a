# K29: an intact majority waits for an operator after a reboot (open)

- **Found by** the project's records.
- **Symptom.** Writes are saved and not confirmed if one of three hubs is down and another has rebooted, or if a single hub
  with no plan has rebooted.
- **No safe fix exists with one disk per hub.** Take hubs A, B and C, and an image of B from time t.
  1. At t, A dies and B loses power. B restarts.
  2. After t, A and B confirm an entry that C does not receive. A dies. B is restored from the image, and restarts.

  Only one hub has lost data in the second case, so P2 covers it, and B and C must not confirm. They have the same bytes and
  receive the same messages in both cases, and clocks may be wrong. So they must wait in the first case too.

  A single hub cannot tell a reboot from the restore of an image that precedes the addition of other hubs, which may be
  confirming without it.
- **What avoids the wait.** Each needs knowledge that a default cannot have. `durable_marker_directory` names a medium that is
  never restored. `--planned-hubs 1` promises that no other hubs exist. `trust-disk` says that the disk was not restored.
- **What shortens it.** `kumo init` offers the durable marker, and every node's status names one command for an admin
  (`the_status_names_one_command_that_resumes_after_a_power_cut_of_most_hubs`).
- **Rejected.** A timeout and a small default plan were the causes of [K9](k9.md) and [K1](k1.md).
- **Tests.** `known_issue_a_stopped_and_a_rebooted_hub_of_three_need_an_operator` and
  `known_issue_a_rebooted_single_hub_without_a_plan_needs_an_operator` are expected to fail.
  `a_restored_image_and_a_lagging_hub_wait_for_the_hub_that_has_their_checkpoint` is the second case.
