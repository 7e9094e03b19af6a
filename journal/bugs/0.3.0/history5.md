# history5: a retry was finally `duplicate` although its first attempt was then rejected

A model tester found it on 2dee6307.

- **How it showed.** A wiped device retried a reversal that only a peer held. The merge rejected the first attempt without a
  conflict.
- **Cause.** `Request::Duplicate` was signed against a tentative attempt.
- **Fix.** The node looks for a complete, applied attempt among its member's unconfirmed entries, and returns that attempt's
  receipts.
- **Tests.** `a_retry_of_an_unconfirmed_attempt_gets_the_receipt_of_that_attempt`.
- **Cost and limits.** The retry of a partly surviving write still marks the surviving lines as duplicates.
