# A decision whose target a retry replaces

An offline tablet amended another tablet's receipt. That writer was wiped, and its retry merged first. The first attempt became a `duplicate`, so its amendment
was rejected: the row was wrong and flagged, and a false loss stayed ([parts16](../bugs/0.3.0/parts16.md)). A reversal was lost in the same way.

| Option | Result |
| --- | --- |
| Let the rules find a decision's target by its request | The simplest, and it needs no further entry. It changes outcomes, so it needs new rules. |
| The retry's node repeats the decision | Not built. After an undetected restore, it does not know that it has saved a retry. |
| The leader repeats it | Not built. It may lack the writer role or the site, and would have to search every merge. |
| **The decision's own node repeats it** | Chosen. It has the rights, and knows which of its writes to watch. |

The node stores a record with each write that decides on an unconfirmed entry. Once that write is confirmed, a search finds its entries that lost their targets.
It takes the counted attempt from the postings of the target's row, and compares their requests. The node saves the same decision on that attempt, with a note.

- **Not repeated.** A decision if a clerk has decided on the retry, a batch with other operations, and one whose counted attempt is over 4,096 equal movements back.
  So is one that a release before this one saved, or whose own node is wiped first. The row is flagged in each case, and also after a repetition.
- **Cost.** One record and one search for each such write. A hub of release 0.4.0 fails the search, so a pruned device waits for an upgraded one.
- **Tests.** `fault_tests/decisions/amendment_of_duplicate_is_lost.py` was an expected failure. `the_decisions_on_an_attempt_follow_the_retry_that_replaces_it` adds
  a client's key, a reversal, two amendments, and a clerk's decision on the retry.
