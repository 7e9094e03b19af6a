# missing-history: A hub that lacked history blamed its hub

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** A stock card was `hub_busy` on a hub whose history was damaged, while the others were down.
- **Cause:** The hub answered its own ping, so it took the failed search for that of a busy hub.
- **Fix:** It answers `catching_up`, and names its own missing history.
- **Cost and limits:** A device cannot tell why its hub failed a search, so `hub_busy` now lists that cause too.
- **Test:** `a_hub_that_lacks_history_and_reaches_no_other_does_not_blame_another_hub`
