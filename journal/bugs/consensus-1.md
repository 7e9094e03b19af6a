# consensus-1: a lagging member is promoted at once

- **Found by** a model tester, on real processes: a standby with 2 of 200,002 entries became a hub, and removing the old hub
  then lost the history.
- **Cause.** A candidate checked only for gaps below its own checkpoint count. The probe had no count.
- **Fix.** The probe's nonce carries the admin's checkpoint count, and the reply signs a tag that says that it was checked.
  Old relays pass both unchanged. The count is fixed for one attempt, since no candidate could reach a moving one under load;
  it is renewed if over 4,096 confirmed or held entries follow it.
- **Tests.** `hub_changes::a_member_is_promoted_only_with_the_checkpoints_of_the_admin` (simulator).
- **Cost.** A candidate on an earlier release is refused. Hubs cannot be changed while the admin's node holds a large
  backlog.
- **Rejected.** An entry that the candidate appends for each candidacy: the admin could not tell an old release's answer from
  a new one.
