# A removed node showed a final receipt before it applied its revocation

`kumo check` without faults failed in 3 of 40 runs on a loaded machine. A removed device answered one write as confirmed and `writer_revoked`. For the next 60 ms it
saved further writes as applied, two of them as guaranteed.

A hub's answer has both the revocation and the final outcomes. The outcomes became visible at once, but the revocation only after the view had executed its tail again.
A reader now shows no reported outcome while a revocation is set that its view lacks. The replica also publishes the outcomes only once the revocation is durable.

Hiding them in every view without a revocation would be simpler. But a readmitted node drops its revocation before its chain has all those entries, so a confirmed
receipt would become tentative again.

`a_reported_outcome_appears_only_in_a_view_that_applies_the_revocation` fails without the reader's change. The replica's change has no test of its own.
