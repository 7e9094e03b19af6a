# D3: an offline device keeps issuing an item that has become protected (open)

A model found it among the exceptions that release 0.3.0 documents.

- **Cause.** The device cannot act on an `item.set` that it has not received.
- **Not built.** Granting no share until every writer has acknowledged the protection would stop an item everywhere while one
  unlimited device is offline or lost, and two offline devices could still issue the same units.
- **Mitigation.** Under rules 6, an issue that the merge rejects draws on its writer's share and flags its row, which stops it until a count.
- **Test.** `spenders.rs` in the ledger tests has that for an issue that a hold rejects: `rejected_issue_draws_on_its_share_and_stops_the_row`.
