# D3: an offline device kept issuing an item that had become protected

A model found it among the exceptions that release 0.3.0 documents.

- **How it showed.** The owner granted shares of units that an offline device issued as unprotected.
- **Cause.** The device cannot act on an `item.set` that it has not received, and the owner did not wait for it.
- **Fix.** Under rules 6, the `item.set` records the sites that have the item. There, nobody spends it until each device that gets shares has
  written an automatic acknowledgement. Until the first grant, a merge applies their earlier issues to unreserved stock. Removing a device that
  has not acknowledged flags the rows, and so does an open conflict that takes goods from one. [The model](../../testing/escrow-model.md) found both.
- **Rejected on paper.** Waiting at every site, or for every writer: one spare tablet in a box would stop deliveries that it cannot know of.
  A share of the whole row for each device needs no acknowledgement, but a device that leaves before it returns the excess stops all others.
- **Tests.** `share_holders.rs` in the ledger tests, from `nobody_gets_stock_that_an_offline_device_may_issue_as_unprotected` on.
  `fault_tests/escrow/unaware_device_spends_shared_stock.py`.
- **Cost.** Availability: a site's existing stock needs `override_escrow` until all its devices have synchronized, which takes about 2 s if they
  are connected. One entry and one row per device and protection of existing stock. Until a site's first grant, its owner's precheck reads
  the policies and the open conflicts.
- **Second fix.** A hub or an unlimited device gets no shares at a site with its own devices, so nobody waited for it: 200 of 100 units were issued.
  The owner now waits for every writer that may use the site. That reverses the rejection above for up to 64 unlimited devices, and costs availability:
  one stopped hub or one laptop in a drawer stops the newly protected stock of every site, until it connects, or is removed and the rows are counted.
  Tests: `protection_waits_for_each_writer_that_may_use_the_site`, `fault_tests/escrow/unaware_visitor_spends_shared_stock.py`.
- **Open.** The owner does not wait for a device that was moved away before the protection, for one of more than 64 unlimited devices that has not
  requested the site, or at a site whose stock the admin's node had not seen. It cannot tell an execution in which such a writer issues
  from one in which it never returns. Waiting for all 1,200 devices at every site would be safe, and would never end. A rejected issue flags its row. The test is
  `known_issue_an_offline_device_that_was_moved_issues_newly_protected_stock`.
- **Later fix.** [A site now waits for its own devices](../../ledger/site-escrow.md), also if the admin saw no stock there.
