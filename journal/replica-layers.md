# Layers in the replica

33 of the replica's 47 top-level modules formed one import cycle, and 148 functions took storage, peers and the environment.

**One owned `Context`.** A struct of three borrows needs a shared and a mutable form, and a reborrow at each call. The replica
now owns one `Context`, and lends it. That cost the `Phase` type, which proved that a chain exists: each router now checks
`has_chain` once, ahead of the arms that need it. The 554 tests of the replica, the synchronization and the simulator passed after the change.

**Upward imports.** After the moves, most were plain types and helpers in the wrong file. Three were real:

- History repair asks the snapshots which history is required, and the search for missing logs asks the fleet who has reported
  what. Each lower module now declares a small trait. Passing values instead would compute them on every step.
- `JobOutput` named the result types of every layer. A generic environment would add a type parameter to every function, so three
  variants hold a `ComponentOutput`, which the router downcasts.

`interface.rs` still names request and status types of all layers, and every layer uses it. The import test does not check it.
`replica/requests.rs` still has the policy of `trust-disk` and of imports.
