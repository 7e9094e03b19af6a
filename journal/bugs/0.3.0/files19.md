# files19: `--arrived` with a misspelled lot credited the missing line

A model tester found it on 2dee6307.

- **How it showed.** 40 missing units were received.
- **Cause.** Any unmatched `ITEM@LOT` became a line.
- **Fix.** A new line with 0 is refused.
- **Tests.** The script `waybill_arrival_credits_missing_goods.py`.
- **The same kind.** A lot that differs only in case and a repeated line are refused too, and another lot of a listed item gets a warning.
  Test: `arrival_with_a_misspelled_lot_or_a_repeated_line_is_refused`.
