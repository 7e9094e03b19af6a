# browser16: A barcode was saved as a sheet's quantity

A model tester found it on 2dee6307.

- **How it showed.** A scan into an added line gave 4,006,381,333,930 units.
- **Cause.** Only a dialog's single quantity was compared with the catalogue's barcodes.
- **Fix.** Every line of a receipt, dispatch or stocktake is compared too.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a receipt refuses a barcode as the quantity of an added line" and "a
  stocktake refuses a barcode as a figure".
- **Other barcodes.** A quantity of over 10 digits, or of 8 to 10 with a GTIN's check digit, needs a confirmation. `crates/kumo-http/console/test/stocktakes.test.js`: "a barcode that the catalogue lacks ...".
