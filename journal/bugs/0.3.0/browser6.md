# browser6: A device that was invited in the console had no site limit

A model tester found it on 2dee6307.

- **How it showed.** It issued stock of another site.
- **Cause.** The page sent `device_site` without `sites`.
- **Fix.** It sends both. The node prechecks the limit, so an unknown site is refused.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "an invitation limits the device to a site of the catalogue".
