# T5: convergence took the count of staged writes from the view

- **Found by** the project's records (7074ef2, d4e0dfa).
- **Cause.** A view that omitted a saved, staged write lowered its own expected length.
- **Fix.** `check_caught_up` requires each staged write whose client has a receipt, and whose record the disk has kept.
- **Limit.** The view still decides for stored writes whose reply or record may be lost. Both results are right for those.
- **Test.** Every simulator run.
