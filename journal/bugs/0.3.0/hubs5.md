# hubs5: the erasure of a removed device left the names of its protected items

A model tester gave the lead, and another model reproduced it.

- **Cause.** `KEY.restrictions-1.json` is in `XDG_STATE_HOME`, and the erasure deleted only the node's directory.
- **Fix.** It deletes that file first, while the identity still gives its path.
- **Test.** `erasure_deletes_the_names_of_protected_items`.
