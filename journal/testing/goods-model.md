# The goods model

**Problem.** Each version of the ledger's rules passed its tests, and then gave wrong stock in some merge that nobody had
thought of. A test that states the expected rows shares the assumptions of the rules.

**Decision.** Simulate shelves and trucks, and judge by them alone. The model runs the production parser, preparation, rules,
retry detection, migration, clock tracker and reconciler on the engine's reference replay. Only replication is simulated, as
log lengths. That gives about 300 histories a second on one core in a debug build. Each step has its own random stream, so a
failing history shrinks by skipping steps and features, usually to fewer than ten entries.

A Python prototype of the rules had passed 270,000 histories. It had no migration, removals, lost entries or wrong clocks.

## Counterexamples

Each gave a wrong row without a flag. All are fixed.

| History | Fix |
| --- | --- |
| A keyed write under rules 4 is retried under rules 5, and counts twice. | The engine reads the request of an earlier entry. |
| A count follows a first attempt, and the retry is the one that applies. | [The reconciler](../ledger/reconciliation.md) keeps the flag. |
| The same, where both attempts are `writer_revoked` | The same |
| The same, where the first attempt was rejected without a conflict, so the retry is no duplicate | The same |
| Three wall clocks are wrong in one direction, and misplace an `occurred_at`. | [Two machines must agree.](../ledger/verified-clocks.md) |
| A paper record precedes a count of 0, whose row has since been collected. | The reconciler replays dates from before the previous period. |
| That fix read a collected row as last counted in period 0, in about 1 of 20,000 histories. | It reads such a row as the rules do. |
| A delivery with a mistyped name is rejected without a conflict, and the source records a return. | Such a receipt flags both ends. |
| An acceptance of rules 1 is corrected before its offer, and posts nothing. | The precheck keeps its conflict open. |
| That fix was first a rule, so a batch with such an acceptance could never be corrected. | It moved to the precheck. |
| A movement posts 0 because of a count that a waiver then drops. | An outdated posting of that kind flags its row. |
| A correction of rules 4 loses to a dismissal after the raise, and embeds no rows to flag. | Voiding an earlier entry flags its rows. |

## Results

Six runs of 204,000 fresh histories followed each other, with fixes between them. The first five had 6, 2, 8, 1 and 1 failures, a
few of which were faults of the model. The last, seeds 6,000,000 to 6,203,999, compared 14.6 million rows in 2.3 million merges, and found no
stock row wrong and unflagged. At those rates, further runs will probably find more.

Three histories of that run ended early, because delivered goods stayed in transit. [That bug](../bugs/transit-after-raise.md) needs a
conflict from earlier rules.

With deferred records and a check of the [posting index](../ledger/posting-index.md), about 100,000 further histories had one wrong row without a flag.
A late movement was confirmed after its row had been collected with the count. The writer's node now records that flag in the entry.

The rules of 0.3.0 passed 280,000 fresh histories, half of them with amendments: 100,000 from each of the seeds 70,000,000 and 1,070,000,000,
and 40,000 from each of 80,000,000 and 1,080,000,000. The model had missed [three bugs](../bugs/position-dependent-reports.md) that reading found.

## What failed

- **Uniform random histories miss lost entries.** With rows and writers chosen evenly, 5,000 histories did not notice that
  waivers made nothing outdated, and 36,000 missed the dropped count. One hot row, and a peer that builds on the entries just before
  their loss, found both. The planted defects exist to show such gaps.
- **One planted defect is left out of the test.** Hiding the cause `UNCERTAIN_TIME` took up to 2,749 histories to show.

## What it excuses

These are limits of the design, so the model does not generate them, or does not judge their rows:

- A movement that is recorded late without `occurred_at`, which includes a retry whose first attempt was destroyed
- A second report that equals the next trip of a reused shipment name
- A false return, against an acceptance of rules 1 or 2 that lacks its source, or against a delivery that is an open conflict
- A wrong decision whose opposite was lost
- [Late records](../ledger/late-records.md) of the device that counted, and a theft that a late receipt hides from a count
- Concurrent entries that rules 1 or 2 themselves confirm

It has no lots, expiry, automatic escrow shares, decisions in batches, or waived entries that turn up later.
