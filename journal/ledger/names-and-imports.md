# Names, and counting an import once

## Names

The lot `A17`, typed again with a trailing space and pasted with U+200D, made three rows that look the same. A site named `" "`
was exported, and the import refused the export.

| Option | Result |
| --- | --- |
| Refuse an unclean name | Nobody can see the character that the error is about, and rows that 0.1.0 stored could not be emptied. |
| Clean inside the rules | Outcomes would depend on each node's Unicode tables, and stored outcomes would change. |
| Clean in the JSON parser | The parser has no view, so stored spellings become unreachable. It would also change the hash behind the idempotency keys that 0.1.0 stored. |
| **Clean the parsed bytes on the writer's node, unless the view has that spelling** | Chosen. An operation with clean names costs one pass over its fields and reads no row. |

Removing every default-ignorable character is wrong for Persian and Indic words, so a joiner stays between two characters that
can join, and after a virama. Keys stay exact: programs choose them, and merging `"k"` with `"k "` would overwrite a value.
Case and full-width letters are left alone, because they are visible.

## Imports

0.1.0 derived an idempotency key from the whole request. A sorted file, one more row, another node or an eighth day added
everything again.

| Option | What it misses |
| --- | --- |
| An idempotency key per row | Other nodes, and the eighth day. |
| Refuse a lot that has stock | A lot that has been issued to 0, and two nodes that are apart. A longer file is always refused. |
| Write counts in place of receipts | A repeated import erases the movements in between. |
| A new operation type | A database with rules version 1. |
| **A conditional marker row per lot, in one batch with its receipt** | Stock that 0.1.0 imported, which has no marker. So a lot with stock and no marker is refused too. |

The price is one key-value row per imported lot: a 27-byte key with 10 bytes of entropy, and the quantity. Above 10,000 lots,
several share an entry. If two nodes that are apart import different files of that size, a conflict can then include a new lot;
importing the file again adds it.

The `csv` crate ends an open quote at the end of the file, or at the next quote in any later row, and reports neither. A second
stray quote, such as the inch mark in `size 5"`, even gives valid CSV. So a cell of several lines is also refused if one of them
has the form of a row.

Of 65 generated variants of a stock file (delimiters, encodings, title rows, number formats), none was misread, and 13 were
refused with the row and the cause. Of 47 variants of a member file, 6 were refused, and terminal colour codes around a name
left `[32m` in it.
