# pruning-5: a `pruned` error names a position that is pruned too

- **Found by** a model tester.
- **Cause:** the message named the first stored checkpoint. Checkpoints are pruned in whole files, and outcomes further.
- **Fix:** it names the start of the retained entries, or of the stored checkpoints if that is later.
- **Test:** `devices_that_lag_or_fast_forward_prune_so_that_their_disk_does_not_grow` reads the advised position.
- **Cost:** some earlier positions may still be readable.

The same tester saw a stock card read get `possibly_saved: true` during a shutdown. A query to a hub did not count as a
read. `only_an_interrupted_write_is_possibly_saved` covers it.
