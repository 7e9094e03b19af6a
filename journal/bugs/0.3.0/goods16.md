# goods16: A corrected receipt at a third site was `stock.unexplained` on its card

A model tester found it on 2dee6307.

- **How it showed.** A reader that replays one site omitted the receipt, while the view and the hub's stored index had it.
- **Cause.** Whether a correction posts a `not_found` receipt depends on transit lines that such a replay drops.
- **Fix.** For that case, the replay reads the omissions from the view's decision row. If the row has been collected, the result is
  `pruned`, and a device asks a hub. Keeping the whole fleet's transit in each site index was rejected: an estimated 17 MB of deleted rows a
  week.
- **Tests.** `report_lines.rs`: `the_card_of_a_third_site_has_a_corrected_receipt_only_if_it_was_posted`, which failed first.
