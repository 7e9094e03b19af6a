# tablet3: A removed tablet was not erased if it lacked the addresses of most hubs

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Two of three hubs had moved, or were known only from a bundle. The tablet uploaded its write, and kept the ledger.
- **Cause:** The erasure dialed only stored addresses, and the gossip omits removed keys.
- **Fix:** The tablet asks up to three linked peers for the addresses of the hubs that it knows. The handshake verifies the key at each, so a wrong address only fails.
- **Test:** `removed_device_is_erased_after_most_hubs_have_moved`.
- **Cost:** A new query, which a peer of 0.3.0 refuses. A removed key can learn the address of a present hub whose key it knows.
