# network-3: Two nodes that exchanged their addresses never linked

- **Found by:** A model tester.
- **Symptom:** Two of three hubs confirmed nothing after the third stopped.
- **Cause:** A node's previous address kept its own key, and no record could replace a hub's key.
- **Fix:** A hub's record, or the node's own, replaces another hub's. An address loses its key when that key moves. The
  node's own stored record is not used.
- **Test:** kumo-sync `topology`: `a_hub_dials_its_previous_address_after_an_exchange_with_another_hub`.
- **Cost:** A node with a wildcard listener may dial its own configured address once.
