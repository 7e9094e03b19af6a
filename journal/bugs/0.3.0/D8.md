# D8: A damaged node misordered own writes that a peer returned

- **Found by:** The simulator, with seed 2000000000358 after a change of its timing. A model traced it.
- **How it showed:** A node was wiped, wrote, was restored, wrote again, and then lost both copies of some writes. Its view had the later write first.
- **Cause:** The later write followed the earlier one only through the node's own anchor, which damage destroyed. The disk had a record of neither log.
- **Fix:** While a node may lack own writes, the first entry of a log names the end of each unconfirmed log of its member that the view has.
- **Cost and limits:** About 20 bytes for each such log, once per start. Open: a log that a peer returns after that first entry is not named.
- **Test:** That seed, in `fixed_seeds_with_destroyed_writes_keep_every_promise`. It reaches the case only with the present timing.
