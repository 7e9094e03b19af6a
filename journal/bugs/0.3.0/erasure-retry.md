# erasure-retry: A refused erasure was never tried again

A model tester listed it as a lead on 2dee6307.

- **How it showed.** A removed tablet kept its data until its process ended, although the cause of the refusal had passed.
- **Cause.** `kumo app` stopped asking after `Erasure::Refused`.
- **Fix.** It tries again after 5 s, and doubles that delay up to 6 hours.
- **Tests.** `refused_erasure_is_tried_again`, which failed first.
- **Cost and limits.** Each attempt restarts the node.
