# browser21: A trace did not say whose work may be missing

A model tester found it on 2dee6307.

- **How it showed.** A lot was traced with no warning while a device was offline.
- **Cause.** Only Reports read the fleet's state.
- **Fix.** A trace names every other writer that is not connected, or is merging.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "a trace names the device that is out of contact".
- **On a device.** See [browser34](browser34.md), whose test covers a device's trace. A device still names the devices that it has no link to: its state is the same whether they are connected to a hub or offline with writes.
