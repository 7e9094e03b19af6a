# rights4: a catalogue import ended an item's protection

A model tester found it on 2dee6307.

- **How it showed.** An offline admin imported a barcode or a name, and `protected: false` was confirmed.
- **Cause.** The draft copied `protected` and `escrow_owner` from the local view.
- **Fix.** The import omits both unless the file changes them, and the console's Edit omits `protected`.
- **Tests.** `protected_stock.rs` in the interface tests: `offline_import_of_a_barcode_keeps_a_protection_that_it_has_not_seen`.
- **Cost and limits.** Names, units and barcodes stay last-writer-wins, as documented.
