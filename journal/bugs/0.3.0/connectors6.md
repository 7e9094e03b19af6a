# connectors6: Key-value rows corrupted or stopped the SQLite export

A model tester found it on 2dee6307.

- **How it showed.** A value with `site` and `item` added phantom stock, and the number `1e400` stopped every update.
- **Cause.** The export parsed whole operations as generic JSON, and descended into every array.
- **Fix.** It parses only names and the lists that can name stock, and keeps only the card lines of the requested row.
- **Tests.** `crates/kumo-cli/tests/interface/export.rs`: `stored_values_do_not_affect_an_update`.
