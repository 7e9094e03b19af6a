# rights6: A restored tablet trusted a lagging hub

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** A hub with a quorum but 13 of 40 entries ended the suspension, and the tablet repeated a confirmed issue.
- **Cause:** The hub's own checkpoint count was taken for the fleet's.
- **Fix:** The node appends an empty entry, and the loss ends only once its view has that entry as confirmed.
- **Cost and limits:** One empty entry per process that starts with a pending loss and reaches a quorum.
- **Test:** `crates/kumo-sim/tests/scenarios/known_losses.rs`: `a_restored_device_guarantees_nothing_on_the_word_of_a_lagging_hub`
