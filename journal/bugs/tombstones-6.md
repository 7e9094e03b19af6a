# tombstones-6: `1,200 pcs.` is imported as 1

- **Found by** a model tester. 0dcaae3 has it too. The fix of [packs-2](packs-2.md) also accepted `1, 200 kg`.
- **Cause:** the cell after a quantity was suspect only if nothing but letters and spaces followed its digits.
- **Fix:** any cell that starts with digits is suspect, unless it is a code or a date. The check for a comma in a name now
  reads the row's cells, not its text.
- **Tests:** `a_split_quantity_among_shorter_rows_is_an_error`, `an_unquoted_comma_in_a_name_among_shorter_rows_is_an_error`.
- **Cost:** more hand-written files with rows of unequal length are refused as ambiguous.
