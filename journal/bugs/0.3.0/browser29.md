# browser29: A row's Issue ignored the device's own reservation

A model tester found it on 2dee6307.

- **How it showed.** It offered only "The goods have already left", which recorded a shortfall.
- **Cause.** The dialog did not read reservations.
- **Fix.** If the quantity needs reserved goods, or exceeds the share, it points to the Reservations page first.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "a row's Issue points to the device's own reservation".
  `crates/kumo-http/console/test/sites.test.js`: "a protected row's Issue points to the device's own reservation", which needed no further fix.
