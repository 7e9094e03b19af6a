# What the library exposes

## Problem

`Node::view`, `transport` and `history` returned the engine's own handles, so a program could call `set_target`, `send` or
`hide_checkpoints_before` and break a promise. The HTTP layer, their only user, needed seven read-only calls, which `Node` now has.

`RequestError::Storage` stood both for a full disk, which saves nothing, and for a failed sync, which may have. `NodeError::Stopped` was as
ambiguous. A client that repeats an issue of stock without an idempotency key must know which it is.

## Options for the error

| Option | Verdict |
| --- | --- |
| A new `WriteError` with two variants | The compiler would force the distinction, but every program that returns `NodeError` from a write would break. |
| A second storage variant in `RequestError` | Covers no shutdown, and each new source of errors must choose correctly. |
| `NodeError::PossiblySaved` around the cause | Chosen. One function decides: the request was queued, and the node or its storage stopped before the reply. |

The simulator's checker uses the same rule: a write that is refused while storage runs must never appear. The rule errs towards "possibly": a new write
to stopped storage gets it too, which is what a retry of the interrupted write needs. The API keeps its codes, and adds the member `possibly_saved`.

`mimalloc` is a default feature of `kumo-node` too, because the manual of 0.1.0 tells programs to use `kumo_node::Allocator`.
