# The retry of a count under a forgotten client key applies again (open)

The extended case `promise_check/kumo_check --seed 7301 --seconds 240 --backlog 20000 --period-entries 20000` failed once on 1b8235ea, on a loaded machine. It was not rerun to pass.

- **How it showed.** A device was wiped in the last second of the faults, and its client repeated the run's 103rd write, a count. Of 2,322 repeated writes, that one was applied twice.
- **Cause, read from the entry.** The view had forgotten the key, and the node had not reloaded it. The ledger then applies the write and asks for a recount.
  The node later reverses a movement that was a retry, but a count has no reversal. The entry is marked as a stale count; the row's flag was not read.
- **No fix was tried.** The checker is unchanged, and still reports it. No deterministic test shows it.
