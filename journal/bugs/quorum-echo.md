# quorum-echo: nodes report a quorum after the majority is gone (open lead)

- **Found by** a model tester, in one run with 15 hubs on an overloaded machine. That run was not traced.
- **Simulation.** 15 hubs and 4 devices, with 8 followers stopped at once, one seed for each row. The status was sampled every second for 60 s.

  | Added one-way delay | Devices | Leader's links | Last sample with a quorum |
  |---|---|---|---|
  | 4 ms | 2 camps | All | None |
  | 300 ms | No camps | All | 3 s |
  | 1 s | 2 camps | All | 6 s |
  | 2 s | 2 camps | All | 10 s |
  | 300 ms | 2 camps | Cut to 5 survivors | 6 s |
  | 1 s | 2 camps | Cut to 5 survivors | 20 s |

- **Two echoes**, from reading. Both end by themselves.
  - `has_quorum_evidence` lets a follower without a link to the leader accept any peer's distance 0. Two such followers support
    each other while the leader's heartbeats are relayed, which ends when the leader's reply timeout expires.
  - `select_route` delays only the indirect routes of mesh links. A cycle through devices counts up to `MAX_QUORUM_DISTANCE`,
    which takes up to 12 message delays.
- No endless echo was found. No fix was tried: both echoes are in route selection, where a stricter rule could
  report a lost quorum on a slow link that works.
- **Test.** `known_issue_nodes_on_slow_links_report_a_quorum_for_over_ten_seconds_after_its_loss` in the simulator, with a 2 s delay
  and the leader cut off from 5 survivors. Seeds 0 to 5 report a quorum for 22 to 40 s. The test also requires that the report ends.
