# K26, D32: entries behind a losing branch show only where that branch was stored (open)

- **Found by:** a model, in the project's records. [k18](../k18.md) has the first fix, and the proof for the half about damage.
- **How it shows:** a log forks, and no majority is left to close it. A device that held the losing branch shows an honest issue that follows it. A
  hub that never held it does not, and can issue the same unit.
- **Failed attempt:** every node that had a fork proof treated its branch as one that it had discarded. The known-issue test then stopped failing, but
  the hub's next write became staged, and reached no device. With 100 units, an honest issue of 1 behind the branch, and then the hub's issue of 10:

  | Stock after 30 s | Hub | The honest device | Another device |
  | --- | ---: | ---: | ---: |
  | Without the change | 90 | 89 | 90 |
  | With it | 89 | 99 | 100 |

  So 10 units could be issued again instead of 1, and every later write would be hidden too. It was reverted.
- **The two executions:** a head names no branch. An entry waits for index 2 of the forked log, and the hub has the losing branch as evidence. In one execution the
  entry followed that branch. In the other it followed the winning one, whose index 2 is a receipt that is still in transit, and showing it would omit a dependency.
- **Options, judged by reading:**

  | Option | Result |
  | --- | --- |
  | Every node that knows the fork shows such entries as staged | P3 then makes each later write of those nodes follow the losing branch, so it is staged too. Nothing after the fork could be anchored until a majority returns. One stolen key would thus make the whole tail loose during an outage. |
  | A reference into a forked log counts as satisfied once the proof is known | The order would depend on who has the proof. Another side can still confirm that branch, and hubs of 0.3.0 reject such a cut. It needs a new protocol version. |

- **Limit:** it needs a cloned process or a stolen key, and ends with the first checkpoint of a majority.
- **Test:** `known_issue_a_node_that_never_held_a_losing_branch_omits_the_entries_behind_it`.
