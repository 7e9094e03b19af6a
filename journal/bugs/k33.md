# K33: unexplained delays of merges, relays and views (no change)

- **Found in** the project's records. The code was read, and the benchmarks were not run again.
- **One merge into a tail of 9.6 million entries took 32 s.** It finished, and its logs were not kept. Applying that
  tail once took 27 s in `journal/views/rebase.md`, so one complete reorder would explain it. The promise about a view's lag allows
  four times that. The cause is not established.
- **A relay's own writes waited 18 to 26 s with a truck in its camp.** They were confirmed. A write depends on the
  entries that its node has seen, so it cannot be confirmed before the truck's backlog has crossed the uplink. Status
  reports a write that has waited for 20 s. No fix can keep the promises: confirming the write first breaks causal order,
  and hiding the backlog from the relay's view breaks the bound on its lag.
  `known_issue_a_write_is_confirmed_only_after_the_backlog_that_its_node_has_shown` shows the wait, and that it ends.
  A relay could instead fetch the backlog only as fast as it uploads it. A truck that leaves the camp early would then take
  the rest with it, and the truck's own relay would gain nothing: its writes follow its own backlog.
- **A view trailed by 2 s on busy cores.** The scheduler waits at most 0.75 s, or twice the estimated cost of the work.
  `continuous_reorders_have_a_bounded_age_and_use_a_third_of_the_time_at_most` checks that. No fault run measures the
  lag, as `docs/guarantees.md` says.

None of the three is known to end in a hang or a broken promise.
