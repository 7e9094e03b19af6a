# T5: convergence took the count of staged writes from the view

- **Found by** the project's records (7074ef2, d4e0dfa).
- **Cause.** A view that omitted a saved, staged write lowered its own expected length.
- **Fix.** `check_caught_up` requires each staged write whose client has a receipt, also after damage to the WAL.
- **Limit.** The view still decides for a write with no receipt, one that a wiped or restored node has fetched again, and a
  forked node's, whose indexes may name another branch. A staged membership change is in no view. The first rule, that no staged
  write remains, contradicts the promise that a damaged node shows its own writes. It applies again after the waivers:
  `confirm_blocked_writes` requires that each saved write which an unforked member stores is then confirmed, and that no
  unforked member's view has a staged write, with or without a receipt.
- **Test.** Every simulator run.
