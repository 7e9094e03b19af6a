# K81: a dispatch that is amended concurrently with its receipt needs a second amendment

A model tester listed it on 2dee6307.

- **How it shows.** A dispatch of 100 is amended to 10 while an offline tablet receives 10 of 100. Both stock rows are right. The loss of 90 is false, and the name has an early receipt of 90.
  The console's list of early receipts explains the second amendment.
- **Open; not tried.** If the receipt is ordered first, the view no longer has its id, so the rules cannot amend it as they do for [week5](week5.md). The leader could, from the posting index.
- **The refused amendment** is no bug. A greater outflow is prechecked like a new one, the client gets a 409, and `precheck=false` saves it.
- **Test.** `known_issue_a_dispatch_that_is_amended_concurrently_with_its_receipt_leaves_a_loss`.
