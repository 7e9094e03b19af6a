# stalled-leader-reelection: a hub that cannot send its entries wins every election

- **Found by** the simulator test `a_leader_that_waits_for_heavier_anchors_proposes_after_a_short_loss_of_its_quorum`, after changes
  outside the election code. Nothing was lost or wrong, but two healthy hubs of three confirmed nothing.
- **Cause.** A candidate validates the first quorum of promises and adopts the highest chain among them. A leader whose bulk lane
  is stalled has accepted its own proposal, and its promise still passes in the control lane. If that promise arrives first, the
  candidate adopts a chain that it cannot fetch, and resigns. The stalled hub needs no fetch, so it wins. The trace of the failing run:

  | Time | Round | Event |
  |---|---|---|
  | 13.4 s | 2 | The first healthy hub's fetch times out. The other's promise, with an empty chain, had arrived too late. |
  | 16.4 s | 3, 4 | The same for the second healthy hub. The stalled hub leads. |
  | 43.4 s | 5 | As round 2 |
  | 49.4 s | 6, 7 | As rounds 3 and 4 |

- **Options.** Only the last was built.
  - Keep the stalled hub from standing. The others would still adopt its chain.
  - Wait for more promises in every election. That delays each failover, in which one confirmer never answers.
  - Use the late promises in the same ballot. A `Validated` reply names only the ballot, so it would not prove that its sender still
    had its promise after the last promise arrived. Recovery from a lost disk depends on that order.
  - Record the chain in every promise. If the fetch times out and an election quorum has reported lower chains, start a new ballot
    that drops the promises at or above that chain.
- **Safety.** The retry is an ordinary ballot in which some messages are lost. If a majority accepted the chain, the remaining
  promises form no quorum. The model checks cover new ballots and lost messages; their clock is stopped, so they do not run the retry itself.
- **A mistake in the first version.** `PromisePending` extended the election for each sender without a stored promise, so also for
  one whose promise was dropped. If the third hub failed just then, the retry never timed out. Now only a sender that has not
  reported extends it (`ballot_that_drops_a_promise_times_out_when_the_quorum_needs_that_promise`).
- **Result.** In `leader_that_cannot_send_its_entries_is_replaced_although_it_promises_first`, a write on a healthy hub was
  unconfirmed after 120 s with 3 hubs. It is now confirmed after 12.6 s with 3, 5 and 15 hubs. The leader's stall timeout takes
  11 s of that, and the failed fetch 1.5 s. No message or stored format changed.
