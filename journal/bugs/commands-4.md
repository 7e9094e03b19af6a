# commands-4: a split quantity among shorter rows is saved

- **Found by** a model tester.
- **Symptom:** `12,5` saved 12 of lot `5`; likewise `1,20,000` and `1,200 kg`.
- **Cause:** within the length of the header, only a next cell of exactly three digits was suspect.
- **Fix:** in a row that is longer than another, one to three digits with an optional unit are refused. Refusing every
  longer row would refuse hand-written files in which only some rows have a lot, so the manual now states the exact
  rule.
- **Test:** `a_split_quantity_among_shorter_rows_is_an_error`.
- **Cost:** a lot such as `5` or `12A` directly after the quantity needs rows of equal length. An unquoted comma in a
  name is refused if it alone precedes a space (`an_unquoted_comma_in_a_name_among_shorter_rows_is_an_error`). With no
  space, a row that fits the header equals a valid row, so no check can find it.
