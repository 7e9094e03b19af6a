# quorum-9: an admin on an earlier release promotes past the plan

- **Found by** a model tester, on real processes: a laptop on 0dcaae3 added a fourth hub to upgraded hubs with a plan of 3.
- **Cause.** Its probes state no hub count, so no node checked the plan.
- **Fix.** A candidate does not answer such a probe if one more hub exceeds its plan.
- **Tests.** `membership::a_candidate_answers_an_admin_of_an_earlier_release_only_within_the_plan` in kumo-replica.
- **Cost.** Such an admin gets a timeout, and must remove a hub of a full plan before it adds another.
- **Limit.** Rules version 3 rejects every such promotion ([raise-1](raise-1.md)). Under the frozen earlier versions,
  nothing refuses it if the candidate also runs an earlier release or lacks the setting, or if one request adds
  several hubs.
  `known_issue_an_admin_of_an_earlier_release_adds_hubs_past_the_plan_under_version_2` imports such an admin's entry.
