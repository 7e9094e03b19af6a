# inputs-1: a stock card is a 500 after another item used its waybill name

- **Found by** a model tester.
- **Symptom:** nine writes with one reused name made a card fail for good.
- **Cause:** the card replayed other items' handoffs without their counts, left one open, and so skipped its own later
  offer of that name.
- **Fix:** from rules version 3 on, the card skips the handoffs of other routes. A step that may depend on them adds its
  base name to the `ReplayScope`, an early receipt or a conflict adds its items, and the card starts again. After 8
  replays, or if it still misses the view's quantities, it replays every entry.
- **Test:** `a_card_has_the_handoff_whose_name_another_item_used_before`, and
  `every_card_of_a_random_history_ends_at_the_quantity_in_the_view`, which also compares each line with a replay of
  every entry.
- **Cost:** a card with an acceptance by content or a rejected handoff step needs two or more replays.
- **Rejected:** always skipping other items. Their near matches decide whether an offer takes an early receipt.
- **Failed attempt:** the first scope missed the early receipts in the shipment records of version 2. Seed 423 showed it.
