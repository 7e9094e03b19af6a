# goods2: a correction dropped an early receipt

A model tester found it on 2dee6307.

- **How it showed.** A batch was `not_found` for its task, and its correction posted none of its 40 units.
- **Cause.** Any `not_found` was taken for a repeated receipt.
- **Fix.** Under rules 6 a receipt is omitted only if its counter shows another one, or it is outdated. An omitted row without a
  flag or a later count is flagged.
- **Tests.** `late_decisions.rs` in the ledger tests: `correction_posts_an_early_receipt_that_nothing_repeats`.
- **Second attempt.** The first fix read the receipt counter in the rules. The posting index lacks that table, so a card would have omitted the
  receipt. The correction's writer now records the comparison. Tests: `card_has_a_corrected_early_receipt`, and
  `correction_posts_each_early_receipt_of_a_batch_that_only_later_parts_follow`.
