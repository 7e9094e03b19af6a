# T11: the fault check excused endless `catching_up`

A model found it by reading the checker. A removed or demoted device, and any node after a disk loss, had no time limit.

- **Fix:** a device without the writer role may answer `catching_up` only after the request of a grant, which its view must show within 10 s, or while it lacks
  checkpoints that a disk loss has taken. After a disk loss, the limits of P5 apply: 5 s without a peer, 60 s without progress, and 10 minutes. Each has the 15 s that any restart gets.
  For a node without a view, and for reads, they start at the end of the node's last outage, since it needs a peer.
- **Planted faults:** `crates/kumo-cluster/src/check/promises/tests/catch_up.rs`, on both sides of each limit.
- **Limit:** peers and progress are taken from the node's status. The schedule's faults last under 40 s, so mostly declared faults reach these limits.
- **Found in the same runs:** [restart1](restart1.md).
