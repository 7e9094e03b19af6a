# console-12: Refusals gave false reasons

A model tester found it. An issue above a reservation lacked "unreserved" stock, and a waybill that was accepted twice "no longer exists".

**Cause.** Each reason had one text.

**Fix.** The text also depends on the operation.

**Test.** `crates/kumo-cli/console/test/lists.test.js`.

**Cost.** None.
