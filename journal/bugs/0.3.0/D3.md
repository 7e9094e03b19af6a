# D3: an offline device kept issuing an item that had become protected

A model found it among the exceptions that release 0.3.0 documents.

- **How it showed.** The owner granted shares of units that an offline device issued as unprotected.
- **Cause.** The device cannot act on an `item.set` that it has not received, and the owner did not wait for it.
- **Fix.** Under rules 6, the `item.set` records the sites that have the item. There, nobody spends it until each device that gets shares has
  written an automatic acknowledgement. Until the first grant, a merge applies their earlier issues to unreserved stock. Removing a device that
  has not acknowledged flags the rows, and so does an open conflict that takes goods from one. [The model](../../escrow-model.md) found both.
- **Rejected on paper.** Waiting at every site, or for every writer: one spare tablet in a box would stop deliveries that it cannot know of.
  A share of the whole row for each device needs no acknowledgement, but a device that leaves before it returns the excess stops all others.
- **Tests.** `share_holders.rs` in the ledger tests, from `nobody_gets_stock_that_an_offline_device_may_issue_as_unprotected` on.
  `fault_tests/record/unaware_device_spends_shared_stock.py`.
- **Cost.** Availability: a site's existing stock needs `override_escrow` until all its devices have synchronized, which takes about 2 s if they
  are connected. One entry and one row per device and protection of existing stock. Until a site's first grant, its owner's precheck reads
  the policies and the open conflicts.
- **Open.** The owner does not wait for a writer that gets no shares at the site: a hub, an unlimited device of another camp, or one that was
  moved meanwhile. Nor at a site whose stock the admin's node had not seen. The owner cannot tell an execution in which such a writer issues
  from one in which it never returns, and waiting for 1,200 of them would never end. A rejected issue flags its row. The test is
  `known_issue_an_offline_writer_without_shares_issues_newly_protected_stock`.
