# Version 3 of the ledger's rules

## Problem

Version 2 infers what a writer saw from counters, short hashes and windows, to stay within 3% more bytes. Model testers found 25
bugs, most of which confirm wrong stock with no conflict and no flag (`needs_recount`). Version 3 drops that budget. Its invariant:
**a stock row equals its shelf, is named by an open conflict, or is flagged.**

## State

The rules are in `crates/kumo-ledger/src/rules/exact/`, and the ledger's tests run under versions 2 and 3. No node uses them:
`NEWEST_RULES_VERSION` in `application.rs` is 2, because a version is frozen once a database can have it. Raise it after testers with
their own model of the goods have attacked it. For a trial build, also make `get_supported_version` in `kumo-cli/src/http/rules.rs` return 3.

## Design

**Identity.** An operation's identity is the XXH3-128 of its entry id and its index in the batch. A set of operations is the wrapping sum of
their identities. Every sum includes rejected operations, so it is the same in every order. A writer sees only earlier entries, so it
has seen all of them exactly if it recorded the row's present sum.

**Entry.** A prefix (`prefix.rs`) precedes the operation: an optional request, and one `ObservedState` per operation. Versions 1 and 2
reject its tags as `malformed`, which kept their code almost unchanged. An operation without a state is **legacy**.

**Stock.** A row (`rows/stock_row.rs`) is permanent, and has the sums of its movements and counts. A movement records the counts; a count records both.

- A count that has seen everything sets the quantity and clears the flag, whichever outcomes its writer saw. Any other count, and a movement that missed a count, flags.
- A rejected count flags unless it saw every movement and equals the balance. One saved with `precheck=false` flags too.
- A correction skips a row whose counts the conflict had not seen. Otherwise corrections add up as signed integers. A negative total is a shortfall, and shows as a flag.
- A row also sums its open conflicts. If the reported outflows ever exceed the inflows, its next correction flags, even if a later receipt hides the
  shortfall. A cascade whose own inflow covers it is not flagged.
- A revoked writer's flags wait for the row's next correction, so a stolen key flags nothing by itself. Its count does turn the corrections of
  that row's open conflicts into flags.

**Reservations.** A correction never draws on one. An issue that its writer saw covered applies even after a release or a restore, if that reservation was ever applied. It flags if the goods are gone.

**Decisions.** `conflict.resolve` records its conflict's rows. A rejected entry with a decision flags those and its own. A batch that repeats a
conflict's movement runs it with the conflict's identity and counts, and an adjustment that covers it flags.

**Handoffs.** Each offer has a permanent row with its steps, from which the open handoff, the loss and the return follow in any order. Each name and
route, a **waybill**, has one with the sum of its steps.

- An acceptance by content takes an open offer, else a cancelled one. Otherwise it is refused if it repeats the last delivery's quantity, and is an early receipt if not.
  A rejected one stores its match, so that its correction cannot end a later offer.
- With two offers of one waybill, any concurrent step or guess flags both sites. Sequential reuse flags nothing.
- An acceptance with a cancellation flags the source. The cancellation wins if none was accepted.
- An early receipt that differs from a handoff only in its source, or only in its item or lot, flags the destination.

**Retries.** A write with an idempotency key carries a hash of the writer, the key and the body, and each entry's index. A permanent row records the parts
in the order. A repeat is saved, and rejected as `duplicate` with no conflict. The identity derives from the request, so an acceptance of the retry's offer ends the original's.
The same key with another body is another write, since dropping it would lose goods.

**Legacy operations** flag on every count and correction, every movement that may have missed a count, and every end of a handoff that recorded no stamp. Rows of version 2
are converted when they are first used.

**Upgrade.** `rules upgrade` is refused until the fleet table shows a release that supports the version for every hub. An admin's node raises the version by itself, within 5 minutes
after it shows one for every member. Both apply to version 2 already.

## Evidence

- `tests/ledger/goods_model/` finds a violation of version 2 within 400 seeds with each of nine features alone. Under version 3, the 104,000 seeds from 2,000,000 passed: 248,000 conflicts, 36,600
  guaranteed issues and 919,000 comparisons of an unflagged row with its shelf. A sequential history has no flag.
- `tests/ledger/merges.rs` pins the wrong result of version 2 and the right one of version 3 for each bug.
- With the constant raised, 34 of the 37 reproduction scripts pass on real processes, and all 37 controls. The others are under [ledger-11](bugs/ledger-11.md), [K16](bugs/k16.md) and
  [ledger-16](bugs/ledger-16.md), whose script sends no `instance`. Retries after a restore and after a wipe gave 20, where version 2 gives 40.

## Cost

`cargo run -p kumo-microbench --example rules_sizes -- --rules-version 3`, without idempotency keys. Time was not measured.

| Data | Upload, bytes per operation | Snapshot, MB |
| --- | --- | --- |
| Standard | 9.8 to 12.4 | 5.0 to 38.3 |
| Rich | 13.6 to 15.7 | 21.3 to 63.7 |
| Standard, every row counted once | 9.8 to 25.6 | 7.2 to 57.0 |

Of the standard snapshot, stock rows take 17 MB. Offers and waybills take 14 MB, and grow with history. So do requests, by about 17 bytes for each keyed write (estimate), and the
console and the command line give every write a key. The model's histories, which are full of partitions, end with 25% of their rows flagged.

## What is left

1. Decide on size before the freeze. Sums of 64 bits would halve the stock rows. A waybill's row could hold its only offer. Request rows could expire, at the price of a window.
2. Raise the constant and the package version together, because the upgrade guard goes by release. Pin version 3 in `frozen.rs`.
3. With the constant raised, these tests failed:
   - Eight of the HTTP interface, which compare operations without `observed_state`, or expect version 2 or no flag.
   - `a_device_whose_view_stays_behind_the_newest_snapshot_prunes`, at its assertion on `snapshot_length`. The cause was not examined.
   - The expected failures that version 3 fixes.

   `a_role_change_does_not_revert_a_concurrent_removal` passes with the constant raised, now that a removal prevails over an unseen role change.
4. Document version 3: `docs/ledger.md`, `docs/formats/ledger.md`, the reason `duplicate` (code 6), and the conditions of `guaranteed`. A key with the same body then never expires.
   Check that the console and the command line do not show a `duplicate` as a failed write.
5. Remove the goods model's exemptions before the freeze, by changing the rules, or else state each as a limit of the invariant.
   The 400 default seeds run without the first two (`World::has_exemptions`). Later seeds, including the 104,000 above, run with them.
   - `may_seem_ended` skips the source of a truck under way whose reused waybill has a false cancellation. Without it, seed 4430 ends with
     an unflagged 4 for a shelf of 3, which breaks the invariant.
   - `end_trip` omits a second report of a reused waybill on a device that has seen only the first one's retry. Without it, two runs of 75 s,
     from seeds 0 and 2,000,000, found no violation, so it may be unnecessary.
   - On every seed, `has_near_match` lets a flag depend on the order of the corrections, after an early acceptance of a similar truck.
     Without it, seeds 5883 and 2,002,422 fail, and so does seed 177 with `Removal` alone.
   - On every seed, `has_guesses` skips the comparison of correction orders, and `has_duplicate_end` that of a flagged row's quantity.

## What no rules can decide

The model leaves these out or exempts them.

- A false cancellation of a reused waybill while the next truck is under way: the records equal those of a return and a delivery.
- A second shipment with the last one's waybill and quantity that precedes its offer. It is refused.
- A movement that is entered again separately, after a count that includes it. Unrecorded goods, until more has left than arrived.
- An acceptance of a handoff whose cancellation was confirmed under version 1. A legacy `conflict.resolve` of an entry that is finally applied. A legacy retry.

By choice, a count that a removed writer itself saw rejected flags only at a later correction, and an unchecked acceptance by name that stays rejected flags nothing.

## What failed

- Flagging every shortfall for good makes the flag depend on the order of the corrections, so it is derived from the total.
- The figure of a flagged row can still depend on that order: with a reused waybill, differing imports, legacy entries, or two reports of one truck on either side of a count (seed 4183 of an earlier generator).
  So can the flag of a near match.
- Request rows were first keyed by the writer's public key. History has only names, so the benchmarks' replay computed another `view_hash`.
