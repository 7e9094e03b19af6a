# The console's merge test failed now and then

- **Found by** a CI run on a loaded machine, and then in 2 to 3 of 26 parallel runs.
- **Cause**, in the test. It changed the device's site while a throttling proxy was in place. The device's report of that site could
  wait in the proxy's buffers behind the upload, so the hub named the site only when the merge was over.
- **Fix.** The hub learns the site before the upload. The assertions are unchanged.
- **Test.** "shows a merge's upload" in `fleet.test.js` then passed 26 of 26 parallel runs.
