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

**Size.** Counting the lines of `src` without test files, fixtures and inline test modules, release 0.2.0 had 25,950, and this one grew to 29,502. It
now has 25,404. Almost all of that difference is moved code. The rule was that a file which needs no `Context` goes to the crate that owns its data:

| Crate | What it took |
| --- | --- |
| `kumo-sync` | Admission, quotas, coded, merged and row streams, early and uncertified checkpoints, fleet reports, RPC messages, log lookups |
| `kumo-view` | The scan of request tags, the pages of legacy rows |
| `kumo-store` | The chosen checkpoint, the search for a branch's hash |
| `kumo-confirm` | Backlog pacing, the quorum report |

`kumo-sync` therefore depends on `kumo-store`. A trait for the row streams' chunks would have avoided that, with one implementation. Deletions gave less
than the fixes added: the callers' lists of later confirmers, a second loop that asked confirmers in turn, and the stored state of an abandoned promotion.
