# console-11: An emptied new row vanished, and estimates had no tentative mark

A model tester found it. 40 of a new item were received and issued offline. Recounts showed plain numbers.

**Cause.** Neither view lists such a row, and Recounts read one view.

**Fix.** `/v1/stock?emptied=true` adds the rows that unconfirmed entries debit or count. They come from history, because the overlay keeps no record of a row that ends as it began. Recounts joins both views.

**Test.** `crates/kumo-cli/console/test/lists.test.js`.

**Cost.** Each stock page reads up to the last 100,000 unconfirmed entries. A new row that was emptied before those is not listed.
