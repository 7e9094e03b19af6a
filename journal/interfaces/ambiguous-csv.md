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

- **Shifts.** In a file whose rows differ from the header's cell count, each pair of adjacent unquoted
  cells is joined. If that gives a valid row with another site, item, lot or quantity, the error quotes the pair.
- **Quotes.** A quoted cell is refused if one of its later lines has a number in the quantity column, or repeats the row's
  first cell. Any other line would be no stock even if the quote were stray.
- **Generated cells.** Error values, rounded numbers and total labels are refused as names, unless an apostrophe precedes them.
  `Total protein test` is a real item, so a longer name counts as a label only if its quantity is a sum of the rows above.
- **Zero rows** are compared with earlier imports.

## Rectangular files

Trusting them was wrong: under `site,quantity,item,lot`, the row `north,5,rice,red` may omit its lot and mean the item
`rice,red`. The first guess was that the precheck's `unknown_item` covers this. It does not if the catalogue has both names.

| Option | Result |
| --- | --- |
| Refuse every valid second reading | It refuses every clean file whose lot follows its item or quantity as the last column. |
| Refuse it if the joined text is a known item or site | Chosen. It costs two point reads for each such pair. |
| Refuse it if every row's comma has the form of text: `1,200`, or the only comma before a space | Chosen. It also refuses a clean file in which each quantity below 1,000 precedes a three-digit lot. One quoted cell, or a workbook, decides it. |

## Limits

Two authors produce the same bytes, `site,quantity,item,lot` and `north,5,rice,red`, for the same database. One has the
lot `red` of `rice`, and the other the new item `rice,red` without a lot. No importer can tell them apart, so it reads the
file as CSV defines it. With a catalogue, the second author must add the item first, and the file is then refused.
The same holds for `north,rice,1,200` among other complete rows, with or without a catalogue, since lots have none.
Total labels are recognized in nine languages.
