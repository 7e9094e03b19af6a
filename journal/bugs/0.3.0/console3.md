# console3: An unlisted waybill was not compared with paper numbers

A model tester found it on f08ab6ee.

- **How it showed.** A waybill with a code counted twice if it was also accepted under its paper number: 30 for 15.
- **Cause.** The comparison used only the shipment's name, and ignored receipts.
- **Fix.** It uses the name and the paper number. An unlisted waybill is also compared with the last ten receipts of its item from its source, by the number in their dispatch. If that is unknown, an equal lot or quantity prompts. Early receipts go only to the shipment with their number, if there is one, and a row's Send checks the number too. That costs up to two cards and ten entries per unlisted waybill. A device that cannot read its card asks nothing.
- **Tests.** `crates/kumo-http/console/test/paper_numbers.test.js`.
