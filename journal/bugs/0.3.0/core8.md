# core8: A removed tablet did not learn of its removal through a new relay

A model tester found it on 2dee6307.

- **How it showed.** No link was kept, and its write stayed `applied`.
- **Cause.** Only a confirmer kept a link whose ends do not recognize each other.
- **Fix.** Every member with a route to a majority keeps it, so the attestation starts.
- **Tests.** `removed_device_ignores_new_relay.py`.
