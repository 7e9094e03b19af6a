# ledger-4: The stock card disagreed with the stock at a site with over 256 rows

A model tester found it. After a batch that resolves, adjusts and issues, the card had adjustments that nobody wrote, and a wrong balance.

**Cause.** The card replays one item. Whether a row has a revision depends on the site's other items, and that adjustment compares revisions. At any site, the card also showed the shortfall that such an adjustment covers as two further adjustments.

**Fix.** A card that meets such an adjustment starts again with every entry of its site. A card also compares its last balances with the view, unless a hub computes it for an older prefix. If they differ it starts again in the same way, and then fails.

Rejected: always replaying the site makes every card of a single-site database read all history.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `a_card_follows_a_resolving_batch_at_a_large_site`.

**Cost.** Those cards scan history without the index.
