# A view dropped refetched own writes, and kept the entries that follow them

The simulator found this with the damage seed 1000000901785, as a violation of causal order.

Damage took the end of a node's own log, and the node fetched it from a peer. A checkpoint then discarded a losing branch that those
entries followed. The view keeps such withdrawn entries, but it cut each own log at the length found at the start of the process. So it
lacked the refetched writes, and showed other writers' entries that depend on them, until the forked log was closed. A restored
backup has the same effect. The confirmed order was not affected.

An own log now extends to its withdrawn end if that is further.

Test: `a_refetched_own_write_that_follows_a_losing_branch_stays_in_the_view`. No format changes.
