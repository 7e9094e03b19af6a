# console-test-timeouts: Browser tests depended on responses within 1 or 2 s

A model found it by reading, in the search for a test that had failed once in CI. [Another race](console-test-reconcile.md) is the likelier cause of that failure.

- **Cause.** The console goes on without an issued key after 1 s, and without a shipment code, a count question or a search for a paper number after 2 s.
  Tests asserted each of these, so one slow response failed them.
- **Fix.** In the fixture, those timeouts expire only while a node is paused. `advanceClocks` also waits until the page has read the new time.
