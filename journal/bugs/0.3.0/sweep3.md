# sweep3: A restored hub refused a keyed write that a reload could decide

- **Found by:** The simulator, with seed 710021017. A model traced it.
- **How it showed:** A new write with a client's key was `retry_undecidable` at once, although the node was linked to other hubs.
- **Cause:** Only the running scan decided whether writes wait. It had begun before peers returned the node's lost logs, which may have untagged entries.
- **Fix:** While a scan runs, a write also waits if the present view needs the next one.
- **Cost:** Such a write waits for up to 20 s instead of failing.
- **Test:** That seed, in `seeds_that_once_failed_in_other_modes_keep_every_promise`. It reaches the case only with the present timing.
