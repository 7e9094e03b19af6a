# CSV rows with two readings

## Problem

The importer recognized a shifted row by six heuristics about digit counts and spaces, and joined rows by five about
punctuation. Each was added for one find, and three expected-failure tests showed files that still gave wrong stock with no
message. Model testers also imported `#N/A` and `Total` as items, and doubled a lot by correcting another to 0.

## Options

| Option | Result |
| --- | --- |
| More heuristics | Each earlier one had moved the boundary between misread and refused files without removing it. |
| Refuse every row whose cell count differs from the header's | Simple, but it refuses hand-typed files that omit an empty note, which have one reading. |
| Refuse quoted line breaks | Notes have them. |
| Construct the other reading, and refuse only if it is valid | Chosen |

## Decision

- **Shifts.** A file whose rows all have the header's cell count is trusted. In any other, each pair of adjacent unquoted
  cells is joined. If that gives a valid row with another site, item, lot or quantity, the error quotes the pair.
- **Quotes.** A quoted cell is refused if one of its later lines has a number in the quantity column, or repeats the row's
  first cell. Any other line would be no stock even if the quote were stray.
- **Generated cells.** Error values, rounded numbers and total labels are refused as names, unless an apostrophe precedes them.
  `Total protein test` is a real item, so a longer name counts as a label only if its quantity is a sum of the rows above.
- **Zero rows** are compared with earlier imports.

## Limits

A file in which every row omits one cell and has one unquoted comma has the bytes of a clean file. Only a catalogue of
names can refuse it. Total labels are recognized in nine languages.
