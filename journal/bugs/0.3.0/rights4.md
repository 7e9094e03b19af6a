# rights4: a catalogue import ended an item's protection

A model tester found it on 2dee6307.

- **How it showed.** An offline admin imported a barcode or a name, and `protected: false` was confirmed.
- **Cause.** The draft copied `protected` and `escrow_owner` from the local view.
- **Fix.** The import omits both unless the file changes them, and the console's Edit omits `protected`.
- **Tests.** The scripts `catalogue_import_ends_protection.py`.
- **Cost and limits.** Names, units and barcodes stay last-writer-wins, as documented.
