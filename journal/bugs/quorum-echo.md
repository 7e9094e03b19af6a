# quorum-echo: nodes report a quorum after the majority is gone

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
- **Fix of the first.** A status says whether its hub has a link to the leader, and only such a hub's report counts for a follower without one.
  With a 2 s delay and the leader cut off from 5 survivors, seeds 0 to 5 had reported a quorum for 22 to 40 s. This fix alone gave 12 s for
  seed 0, but a hub of seed 1 still reported one for 16 s.
- **Fix of the second.** A node reports the quorum of a route that is longer than its previous one only after a hub has answered a request through it.
  Route selection is unchanged. With both fixes, seeds 0 to 9 give 6 to 8 s on the hubs, and 8 to 11 s on the devices.
- **Rejected, from arithmetic:** propagating the leader's heartbeat number, and expiring a route when it stops. The number needs the same 2 s per link
  as a withdrawal, so it ends no sooner. It would also need a message a second on every idle uplink, and expire on a congested one.
- **The rest has no fix.** A device is up to four links from the leader. Until a message has crossed them, an execution with the majority and one without it are equal there.
- **Cost.** After a move to a longer route, the status shows no quorum for one round trip.
- **Test.** `the_loss_of_a_quorum_reaches_every_node_on_slow_links_without_an_echo`: 10 s for the hubs, and the delay of two more links for the devices.
