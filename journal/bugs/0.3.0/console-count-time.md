# console-count-time: A row's count that was saved late erased the movements in between

A model tester found it on 2dee6307.

- **How it showed.** A figure of 970 was typed, 70 were issued half an hour later, and the count was saved after an hour. The row did not end at an unflagged 900.
- **Cause.** The Count dialog sent no `occurred_at`, so the count had the time of its save.
- **Fix.** If the dialog has been open for over 5 minutes, the count has the time at which its figure was typed, by the node's clock.
- **Tests.** `crates/kumo-http/console/test/stocktakes.test.js`: "a count that is saved long after its entry keeps the movements in between".
