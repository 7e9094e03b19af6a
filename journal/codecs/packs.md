# The pack codec

## Problem

On a field link the merge takes as long as its bytes do, and 1,215 processes each decode every entry. The goals were at
most 12 bytes on the wire per operation, and a small share of 0.25 s of CPU per device (about 80 ns per entry).

Prototypes gave the starting point, for 8,000 operations with random UUID names, in bytes per operation: JSON with zstd
25.9, postcard with zstd 22.1, columns for the header and an opaque payload 17.2, custom columns for one schema 11.8.
The generator's entropy was 7.4. Only full columns met the goal, but the engine must not know the ledger's schema, and
users' identifiers and text will not look like the generator's.

## Choice

Operations are sequences of tagged fields, and the codec makes one column per tag. Any other bytes still round-trip, as
one opaque column. `docs/formats/packs.md` has the format.

The hash covers the uncompressed columns. Hashing the compressed bytes would be faster, but two confirmers with different
zstd versions would then disagree about a checkpoint. Hashing the entries would make each device decode a pack before it
could relay it. Decompressing and hashing takes about 20 ns per entry.

## What each part gains

`cargo run --release -p kumo-microbench --example pack_sizes`, with one constant changed at a time. Bytes per operation
for one log of the standard workload, with timestamps 43 s apart on average and 0.7 heads per entry. "Random names" gives
sites and items names whose order is unrelated to their frequency. The baseline is the first version: text at zstd level 6,
and a chunk for each column of 96 bytes or more.

| Variant | 32 entries | 1,000 | 8,000 | 8,000, random names | 120,000 in 30 logs |
| --- | --- | --- | --- | --- | --- |
| Baseline | 27.89 | 11.96 | 9.45 | 10.20 | 9.48 |
| Rows instead of columns | 30.11 | 21.22 | 19.69 | 21.29 | 22.26 |
| All columns in one zstd frame | 27.53 | 13.31 | 10.94 | 11.96 | 9.94 |
| No value numbered by frequency | 28.20 | 12.81 | 10.22 | 10.95 | 10.09 |
| Every value numbered by frequency | 28.20 | 12.32 | 9.67 | 10.56 | 9.80 |
| Frequent from 3 uses, or from 16 | 27.75, 28.19 | 11.95, 12.07 | 9.59, 9.48 | 10.35, 10.22 | 9.71, 9.50 |
| Varint bytes in one stream, not three | 27.85 | 12.27 | 9.86 | 10.61 | 9.93 |
| No hexadecimal templates | 29.83 | 12.47 | 9.88 | 10.63 | 9.84 |
| No shared prefixes | 33.55 | 12.08 | 9.47 | 10.20 | 9.49 |
| zstd's default match search on code columns | 27.89 | 12.17 | 9.57 | 10.32 | 9.56 |
| Text at level 1, 3, 9 | 28.24, 28.42, 27.90 | 11.99, 12.02, 11.95 | 9.50, 9.47, 9.43 | 10.26, 10.21, 10.18 | 9.60, 9.51, 9.46 |
| Own chunk from 256 bytes, or from 1,024 | 27.52, 27.53 | 11.74, 12.74 | 9.41, 9.40 | 10.17, 10.17 | 9.48, 9.48 |

The last two rows changed the code: text now uses level 3, and columns under 384 bytes share a chunk. With 8 entries,
columns took 46.7 bytes and rows 42.5; with 16 they tied. Packs under 24 entries are rows.

## Result

Bytes per operation. "Bulk" writes 1,000 operations per request, so timestamps and heads cost nearly nothing.

| Workload | 8 entries | 32 | 1,000 | 8,000 | 8,000 in 30 logs | 120,000 in 30 logs |
| --- | --- | --- | --- | --- | --- | --- |
| Standard, bulk | 37.8 | 24.1 | 8.9 | 6.8 | 6.9 | 6.0 |
| Standard | 43.3 | 28.0 | 11.8 | 9.4 | 10.3 | 9.5 |
| Sequential ids | 35.7 | 23.2 | 9.6 | 7.6 | 8.5 | 7.8 |
| Base-32 ids | 41.8 | 28.9 | 12.0 | 9.5 | 10.4 | 9.6 |
| Random site and item names | 53.4 | 35.1 | 13.8 | 10.2 | 11.1 | 9.6 |
| Notes in three scripts | 47.3 | 30.8 | 13.3 | 10.5 | 11.4 | 10.3 |
| 1% values of 4 KiB | 46.2 | 31.8 | 15.0 | 12.4 | 13.3 | 12.4 |

Speed could only be measured on a machine that other jobs kept at a load average of 20 to 200, on 32 hardware threads.
For 32,000 entries in 30 logs (`cargo bench -p kumo-microbench`), over 300 samples:

| Decoding, ns per entry | Least | Median |
| --- | --- | --- |
| Bulk, appending to a `Vec` | 70 | 150 |
| Bulk, constant-length writes into a sized buffer | 70 | 131 |
| Timestamps and heads on every entry, appending | 97 | 194 |
| Timestamps and heads on every entry, constant-length writes | 90 | 188 |

So the goal of 80 ns is met only for bulk writes on an idle core. Encoding takes about 300 to 440 ns per entry, in a flat
profile of hashing values, parsing entries and splitting identifiers. A batch of one entry needs no zstd context: it is
encoded in 0.2 microseconds and decoded in 0.3. In a device's profile of the merge, decoding is about 7%.

Not tried: decoding each column into an array before assembling entries, and letting the view read columns directly. The
second would skip both this step and the ledger's parsing, but ties the `Application` trait to the pack format.

## Wrong guesses

- Hexadecimal templates were expected to save over 1 byte per operation. They save 0.4: once identifiers are alone in a
  column, Huffman coding already gets near 4 bits per digit. Base-32 identifiers need no special case for the same reason.
- Shared prefixes were meant for large dictionaries, where they gain nothing that zstd does not. They matter in packs too
  small to compress.
- Level 6 for text looked free, since text is a small column. It saved 0.02 bytes, and clearing its larger tables was the
  top line of the encoder's profile.
- A larger pack is not always smaller per operation. Going from 1 log to 30 costs 0.9 bytes, for the log index of each head
  and for task names that recur less often within a short slice.
- Branch-free varints and constant-length copies were expected to halve decoding. They gained 0 to 13%.
