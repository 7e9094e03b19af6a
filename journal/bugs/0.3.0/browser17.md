# browser17: The card of stock that is used up could not be opened

A model tester found it on 2dee6307.

- **How it showed.** After an issue of the whole row, nothing led to Amend.
- **Cause.** Only a stock row had a Card button.
- **Fix.** The Stock page opens a card by site and item.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "the card of an item that is used up can be opened".
