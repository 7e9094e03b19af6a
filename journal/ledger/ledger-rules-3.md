# Version 3 of the ledger's rules

## Problem

Version 2 infers what a writer saw from counters, short hashes and windows, to stay within 3% more bytes. Model testers found 25
bugs, most of which confirm wrong stock with no conflict and no flag (`needs_recount`). Version 3 drops that budget. Its invariant:
**a stock row equals its shelf, is named by an open conflict, or is flagged.**

## State

The rules are in `crates/kumo-ledger-frozen/src/rules/exact/`, and `tests/ledger/frozen.rs` pins them. [Version 4](ledger-rules-4.md) has the later fixes.

## Design

**Identity.** An operation's identity is the XXH3-128 of its entry id and its index in the batch. A set of operations is the wrapping sum of
their identities. Every sum includes rejected operations, so it is the same in every order. A writer sees only earlier entries, so it
has seen all of them exactly if it recorded the row's present sum.

**Entry.** A prefix (`prefix.rs`) precedes the operation: an optional request, and one `ObservedState` per operation. Versions 1 and 2
reject its tags as `malformed`, which kept their code almost unchanged. An operation without a state is **legacy**.

**Stock.** A row (`rows/stock_row.rs`) is permanent, and has the sums of its movements and counts. A movement records the counts; a count records both.

- A count that has seen everything sets the quantity and clears the flag, whichever outcomes its writer saw. Any other count, and a movement that missed a count, flags.
- A rejected count flags unless it saw every movement and equals the balance. So does every count or movement that was saved with
  `precheck=false` and stays rejected.
- A correction skips a row whose counts the conflict had not seen. Otherwise corrections add up as signed integers. A negative total is a shortfall, and shows as a flag.
- A row also sums its open conflicts. If the reported outflows ever exceed the inflows, its next correction flags, even if a later receipt hides the
  shortfall. A cascade whose own inflow covers it is not flagged.
- The flags of a revoked writer's conflict wait for the row's next decision. Its other entries flag at once. Its count does turn the corrections of
  that row's open conflicts into flags.

**Reservations.** A correction never draws on one. An issue that its writer saw covered applies after a release or a restore, within
the holder's quota ([K16](../bugs/k16.md)). It flags if the goods are gone.

**Decisions.** `conflict.resolve` records its conflict's rows. A rejected entry with a decision flags those and its own. A batch that repeats a
conflict's movement runs it with the conflict's identity and counts, and an adjustment that covers it flags. If the batch reports any other goods, all its movements flag.

**Handoffs.** Each offer has a permanent row with its steps, from which the open handoff, the loss and the return follow in any order. Each name and
route, a **waybill**, has one with the sum of its steps.

- An acceptance by content takes an open offer, else a rejected or cancelled one. Otherwise it is refused if it repeats the last delivery's quantity, and is an early receipt if not.
  A rejected one stores its match, so that its correction cannot end a later offer.
- Offers and receipts are matched at their own positions, never by a correction. Of two corrected reports of one load, one that precedes the last count
  prevails, or else the larger. So corrections commute.
- With two offers of one waybill, any concurrent step or guess flags both sites. Sequential reuse flags nothing.
- An acceptance with a cancellation flags the source. The cancellation wins if none was accepted.
- An early receipt that differs from a handoff only in its source, or only in its item or lot, flags the destination.
- Doubt about a waybill is permanent, and each later step flags both sites. It used to end with the next acceptance, and three model testers in a row then
  found a leftover handoff or receipt that moved goods silently after a recount. Counting the leftovers would need every cause to be counted rightly. The cost:
  a name that is reused after one irregularity flags on every trip of that item and route.

**Retries.** A write with an idempotency key carries a hash of the writer, the key and the body, and each entry's index. A permanent row records the parts
in the order. A repeat is saved, and rejected as `duplicate` with no conflict. The identity derives from the request, so an acceptance of the retry's offer ends the original's.
The same key with another body is another write, since dropping it would lose goods.

**Legacy operations** flag on every count and correction, every movement that may have missed a count, and every end of a handoff that recorded no stamp. Rows of version 2
are converted when they are first used.

**Bounds.** Every list in a row has a limit: 32 routes, 256 legacy offers, 1,000 open offers, 2,000 keys. An entry names at most 128 MiB of values, and its
decisions at most 1,000 operations. These bounds come from reading; the worst cases were not timed.

## Evidence

- `tests/ledger/goods_model/` compares the books with the shelves before any correction, after two opposite orders of corrections, and after concurrent
  decisions. Quantities and flags must be equal in both orders. On the final rules, the 100,000 seeds from 12,000,000 passed:
  240,000 conflicts, 35,000 guaranteed issues and 804,000 comparisons of an unflagged row with its shelf. Six of seven earlier runs of that size had found 1 to 6
  violations, so more seeds will probably find more. Seed 11,034,404 still fails: a retry ends another handoff of its name, and books a false loss on flagged rows.
- `merges.rs` and `ambiguities.rs` pin the result for each bug. Three model testers found about 30 more cases than the model had: `bugs/goods-*`, `raise-*` and `shelves-*`.
  The model still lacks some of their kinds, such as mistyped routes and retries across the raise.
- The `ledger_operations` fuzz target, with forged, concurrent and legacy entries, ran 530,000 inputs without a failure, before the last fixes.

## Cost

`cargo run -p kumo-microbench --example rules_sizes -- --rules-version 3`, without idempotency keys, before the last fixes. Those add one byte to each waybill, and a
row for each name that is accepted into a counted row. Time was not measured.

| Data | Upload, bytes per operation | Snapshot, MB |
| --- | --- | --- |
| Standard | 9.8 to 12.3 | 5.0 to 54.3 |
| Rich | 13.6 to 15.7 | 21.3 to 85.8 |
| Standard, every row counted once | 9.8 to 25.6 | 7.2 to 73.2 |

Of the standard snapshot, stock rows take 17 MB. Offers, waybills and routes take 30 MB, and grow with history. So do requests, by about 17 bytes for each keyed write (estimate), and the
console and the command line give every write a key. The model's histories, which are full of partitions, end with 32% of their rows flagged.

## What no rules can decide

The model's crews do not do these, because the records equal those of a right history that must have no flag.

- A report of one truck that ends the next truck's handoff, on a device that has seen every record of their waybill. Only a short acceptance that equals the earlier load flags.
- A movement that is entered again separately, after its conflict was resolved and the row was counted. Unrecorded goods, until more has left than arrived.
- An acceptance by name alone of a handoff that version 1 ended ([goods-14](../bugs/goods-14.md)), and a legacy retry ([raise-5](../bugs/raise-5.md)).

By choice, a refused outflow does not flag an empty row, which stays unlisted, so the model does not combine it with unrecorded goods. The model reuses no
waybill before a raise. By reading, corrections of such conflicts can give a flagged quantity that depends on their order.

## What failed

- Flagging every shortfall for good makes the flag depend on the order of the corrections, so it is derived from the total.
- Matching offers and receipts during a correction made flagged quantities depend on that order.
- The model first checked the books only after the corrections, and missed conflicts that did not name all their rows.
- Request rows were first keyed by the writer's public key. History has only names, so the benchmarks' replay computed another `view_hash`.
