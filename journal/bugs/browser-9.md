# browser-9: A hub of the previous release broke a device's history

A model tester found it. On a pruned device, History could not be filtered by a device, and the message blamed the link.

**Cause.** The hub does not know descending searches.

**Fix.** Without an answer, the device builds the page from ascending searches of position ranges. A first attempt did so only on `hub_busy`, and failed: that hub answers no ping either.

**Test.** `ascending_searches_give_the_descending_page` covers the algorithm. Only the tester's script, which needs the old program, covers the fallback's trigger.

**Cost.** A page may take dozens of queries until the hub is upgraded. Without any hub, one more query fails.
