# The last bytes of the truck's download

## Problem

The merge took 47.6 s on rich data (goal 38) and 141 s on `bgan` (goal 120). The goals allow about 8.3 and 3.6 MB on the wire.
**Both stay missed.** The rows alone have more entropy than that, unless a rule forgets something that it now promises.

## Method

We took the two snapshots of a full-size merge of each kind from the hub's directory, and ran the row codec on them. Those byte counts are
deterministic. Messages are from the hub's debug log. The machine's load average was 70 to 500 on 32 cores, so most wall times here are too long.

## Changes

| Change, by itself | Standard, kB | Rich, kB | Kept |
| --- | --- | --- | --- |
| Rows before | 3,787 | 9,378 | |
| Serially numbered shipments get consecutive [receipt keys](../../docs/formats/ledger.md#shipment-codes) | 0 | -116 | Yes |
| A key's distance from the previous one predicts the next distance and the value | 0 | -31 | Yes |
| A base row's expected activity is a context | -38 | -46 | Yes |
| Recurring integers are coded whole, without separate flag bits | -33 | -31 | Yes |
| The lowest two bits of a large number are modelled: a difference's sign, and a task's owner flag | -6 | -36 | Yes |
| Rows after | 3,711 | 9,130 | |
| A dictionary for each script, and the site as a context of the script | | -30 | No |
| Eight times the dense table; eight times the sparse table | | -22; -22 | No: 28 and 56 MiB more |

A hub also no longer asks for the holders of an entry whose upload is announced while its writer is in contact. On `bgan`, a dependency stays
unsigned for longer than the [2 s](upload-signatures.md) that a hub waited. The three hubs then sent 14 queries a second for 65 s, which took
**199 kB** of the download. On `field`, all requests together took 12 kB.

- **Receipt keys** still have 40 bits, so as many early receipts collide on average. If two series overlap, several do together.
- **Recurring integers** are the times of counts. They recur after a stocktake, and more often in the benchmark, which writes in batches.
- **Activity** costs 0.5 MiB at each end, and a few divisions per base row. The encoder's CPU time varied more between equal runs than between the versions.

The codecs' benchmark, with 1,200 devices, shows the gains on data that was not used for tuning:

| MB | Before | New receipt keys | New codec too |
| --- | --- | --- | --- |
| Standard, seeds 1 and 2 | 4.85 with seed 1 | 4.846; 4.852 | 4.790; 4.796 |
| Rich, seeds 1 and 2 | 9.28 with seed 1 | 9.156; 9.114 | 9.057; 9.014 |
| Field | 2.08 | 2.074 | 2.065 |

Each merge below is one verified run at full size, with equal bases.

| | Load average | Merge, s | Row messages, MB | Requests, kB | All bytes down, MB |
| --- | --- | --- | --- | --- | --- |
| `bgan`, before | 180 to 400 | 188.8 | 3.83 | 199 | 4.5 |
| `bgan`, after | 70 to 130 | 137.6 | 3.75 | 4 | 4.19 |
| Rich, before | About 300 | 112.2 | 9.47 | 12 | 10.77 |
| Rich, after | 170 to 250 | 72.4 | 9.22 | | 10.34 |

The queries may be fewer on an idle machine, where the earlier download had 4.41 MB. In the rich runs the threads lacked CPU time.

## The limit

| Rich, kB | Coded | Why it stays |
| --- | --- | --- |
| Names of 384,000 open tasks and handoffs | 3,451 | Half are UUIDs, and a quarter have 80 random bits. |
| Titles, sites and owners | 1,843 | A title takes 44 bits. The generator's own model needs about 38, which a codec must first learn. |
| JSON records | 1,374 | The generator draws about 1,240, and the vocabulary takes about 100. |
| Stock | 899 | |
| Receipt rows | 845 | [Repeated receipts are refused](../ledger/receipt-rows.md). |
| Stamps | 382 | 21 bits tell two tasks of one name apart. |
| Goods in transit | 324 | About 50 spell names that the base has in another table. |

| Standard stock, kB | Coded | Entropy |
| --- | --- | --- |
| Quantities of the rows that the base has | About 540 | 544, empirical, given the number of movements |
| Counters of movements, with the layouts | About 440 | 358 with the true rates, plus about 50 for counts and flags |
| Times of counts | 75 | 72, empirical |

A `field` link delivers 237 kB of messages a second, and `bgan` 30.3. The rows thus take **38.5 s and 122 s by themselves**. The rest is computed from the messages:

| Seconds | Rich, `field` | Standard, `bgan` |
| --- | --- | --- |
| Until the link carries data at its rate | 2.5 | 3 |
| The headers of the pieces, 80 bytes each | 0.4 | 1.0 |
| The 31,000 entries after the snapshot, and the layout of the truck's own | 1.3 | 6.6 |
| CPU time after the installation: the relay decodes for 1.0 s, and each view applies for 0.8 s, partly in parallel | 1.5 to 3 | 1.5 to 3 |
| Expected total on an idle machine | 44 to 46 | 134 to 136 |

## Not built

| Option | Computed gain | Objection |
| --- | --- | --- |
| A snapshot every 16,384 entries | On average 1.2 s and 5 s | Four times the hubs' flash writes, and builds during every merge |
| A snapshot on demand | 3 s on `bgan`, a loss on `field` | The link idles while a majority builds it. |
| Pieces without their two hashes | 0.3 s and 0.7 s | The decoder would need both manifests. |
| Decoding the later entries before the fast-forward | 0.4 s | The relay would hold both models at once, 20 MiB more. |
| No receipt rows | 3.6 s and 28 s | It meets only the goal on `bgan`, and a repeated receipt would count twice. |

## Wrong guesses

- **A product of two learned rates would reach the counters' entropy.** It gains no more than the [coded size](early-checkpoints.md#the-row-codec) did.
  The layouts also carry which rows were counted or flagged.
- **Text has the largest gap.** Its three experiments together gained under 1% of the rows.
- **Two runs have the same base.** The truck leaves with the last certified snapshot. On a busy machine that had 330,000 of the 900,000 opening
  counts instead of 860,000, and the download grew by 0.66 MB. Compare runs only at an equal base.
