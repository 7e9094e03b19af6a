# Adaptive codecs for entries and rows

## Problem

In the truck merge both directions ran near their links' rates: 19 bytes per operation up and 21.8 MB down on rich data. Only
fewer bytes could halve the wait. The goals were 6.3 bytes per operation on standard data and 8.4 on rich data, and downloads of
3.5 and 10 MB. A quarter of a core had to keep up: 25 µs per operation, and 1 µs per coded byte of rows.

## Method

The figures are from the `compression` example of `kumo-microbench`, at full size and under ledger rules 2, with every round trip
checked. Entries have whole seconds and come in batches of 12,000, with one signature per log (0.16 bytes per operation). They
include no TLS. Times are thread CPU time on 32 cores at load averages of 90 to 270, and equal runs varied up to twofold. Nothing
was timed on an idle machine or a tablet.

**Real text** replaces notes, titles and remarks by random sentences from gettext catalogues and Rust doc comments, in English,
French, Spanish, Ukrainian, Vietnamese and Chinese. **Other scripts** are Japanese, Thai, Chinese, Georgian, Hindi and Arabic, with
90,000 operations. Sentences are drawn with replacement, so some repeat, above all in the rows (half scale).

## Result

| Entries, bytes per operation | Batch format | Codec | Decoding, three runs |
| --- | --- | --- | --- |
| Standard | 11.93 | 6.13 | 4.4 to 5.2 µs |
| Rich | 18.01 | 6.09 | 8.5 to 9.6 µs |
| Rich with real text | 18.06 | 7.10 | 14 to 18 µs |
| Rich with other scripts | 17.71 | 7.06 | 21 to 24 µs |
| Standard; rich, with a seed not used in tuning | 11.16; 17.61 | 6.11; 6.29 | |
| Standard; rich, with milliseconds | 12.47; 18.54 | 7.36; 7.32 | |
| Standard, clocks off by up to 60 s | 11.93 | 6.13 | |
| Standard, writers up to 8 entries behind | 13.19 | 6.55 | |
| Standard, batches of 4,000 | 14.23 | 6.46 | |
| Standard with base-32 ids; mixed scripts; 4 KiB values | 12.16; 12.95; 13.31 | 6.01; 6.23; 7.62 | |

On real processes that wrote concurrently (`--backlog-rate 140 --backlog 3000 --items 200`), the link carried 7.09 bytes per
operation, TLS and control messages included. The codec alone takes 6.00 for that workload written in turn.

| Rows, MB | Chunks | Difference | No base | New model per table | Per 8 chunks | Per chunk | Decoding the difference |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Standard | 4.96 | 3.45 | 3.94 | 3.45 | 3.46 | 3.49 | 2.0 to 2.4 s |
| Rich | 21.30 | 7.75 | 8.69 | 7.80 | 8.12 | 9.03 | 6.0 to 7.1 s |
| Rich, with a seed not used in tuning | 21.13 | 7.85 | | | | | 7.5 s |
| Rich, 21 days old | 69.12 | 16.84 | | | | | 11.9 s |
| Rich with real text | 7.73 | 3.32 | | | | | 6.2 s |

Encoding takes up to 20% longer than decoding. An encoder or decoder has 15 to 23 MiB of heap.

Misses: the standard view without a base stays above 3.5 MB, since 2.2 MB of it are UUIDs and over 1 MB random quantities. Rows
with real text take about 1.9 µs per coded byte, which is half a core at the link's rate, and rich rows without a base 1.2 µs.

The difference for a 21-day-old database is 2.2 times that for a new one. The probable cause is the generator, which completes
random open tasks: in an old database it deletes old rows, and most new ones remain to be sent. I did not break this down.

## What each model gains by itself

Each row is the growth when that one model is removed from the final codec.

| Without | Standard, bytes per operation | Rich | Real text | Other scripts | Rich rows, MB | Real text rows |
| --- | --- | --- | --- | --- | --- | --- |
| Field contexts | 0.02 | 1.58 | 1.67 | 1.67 | | |
| Tokens (characters only) | 0.27 | 1.43 | 1.31 | 1.09 | 2.49, and three times as slow | 0.90 |
| Any context of previous tokens | 0 | 0.16 | 0.49 | 0.59 | 0.31 | 0.37 |
| Token contexts other than the last token | 0 | 0.01 | 0.06 | 0.09 | 0.05 | 0.05 |
| Predicted heads (all explicit) | 0.69 | 0.70 | 0.56 | 0.59 | | |
| Ranks among open names | 0.11 | 0.10 | 0.09 | 0.05 | | |
| Fields remembered with a name | 0.08 | 0.15 | 0.16 | 0.12 | | |
| Heads selected among recent entries, writers 8 behind | 1.09 | | | | | |
| Clock corrections, clocks off by 60 s | 0.35 | | | | | |

## Design choices

- **One function for both directions.** A `code_*` function encodes or decodes, so no model is written twice.
- **A specific context is one cache line with 15 symbols and counts.** Counters per binary decision would take about 36 bytes for
  each new word pair, against 4. That was an estimate; the alternative was not built.
- **Insertions are a list of their own.** Coding their positions among the base rows would pay twice for the key's top bits.
- **No entropy-coding library.** The binary coder is a dozen lines inside the innermost loop, and must serve both directions.

## Speed

The first version mixed every symbol. It met the byte goals, and took 12 and 19 µs per standard and rich operation, and 13 s for
the rich rows. I had guessed a quarter of that: cache misses dominate. These steps are cumulative single runs, so their times are rough.
The first also includes a change to one codegen unit.

| Step | Rich rows | Standard; rich entries |
| --- | --- | --- |
| Mix everything | 7.71 MB, 13.1 s | 6.12; 6.08 bytes, 12; 19 µs |
| Use one context or one histogram where mixing measurably gains nothing; one symbol for a shared prefix | 7.69 MB, 10.2 s | 6.13; 6.07, 7; 13 µs |
| One dense context per token instead of two; longer token contexts | 7.72 MB, 9.6 to 10.8 s | not run; 6.10 |
| Uniform ranks for the random part of identifiers; a dense table of 4 MiB | 7.75 MB, 7.4 s | 6.13; 6.09, 6; 11 µs |

## What failed or gained nothing

- Two characters of context for scripts without spaces. Generated Burmese and Chinese words took 6.56 bytes per operation, and
  6.17 with four characters. Real text in such scripts did not show the difference.
- Five characters of context for spelling words lost 0.005 bytes per operation, and four words of context instead of three 0.003.
- Initial weights, the discount and the minimum learning rate moved the result by less than 0.01. Only a higher initial learning
  rate helped, by 0.01.
- Tables of half the size lost 0.08 to 0.17 bytes per operation. Doubling either gained 0.01 to 0.06, which is not worth the memory.
- Higher thresholds for skipping the mixer cost 0.007 bytes per operation, and saved no measurable time.
