# embedding-1: `kumo join` applies the ledger's rules to another application's database

- **Found by** a model tester, on real processes. The device confirmed other rows and outcomes than its hub.
- **Cause.** The application's name was checked only at the start, when a new node has no genesis record.
- **Fix.** The view takes no target of another application. Status names the application, and `download_first_view` fails with it.
  It costs nothing. A view that an earlier release built this way stays wrong until a snapshot replaces it or `data/view` is deleted.
- **Test.** `custom_application::a_node_never_applies_the_entries_of_another_application` in kumo-node.
