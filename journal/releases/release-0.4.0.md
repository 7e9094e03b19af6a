# Checking and freezing release 0.4.0

A model ran these checks on one shared 32-core machine, at a load of 40 to 300. Rules 6 still changed meanwhile, so they cover only the commits that are named.

## Upgrades

`scripts/check_upgrade.py` upgrades three hubs and a camp one at a time under load, kills each first start seven times, and raises the rules. A truck of two devices stays
offline on the old release until after the raise. Each cell is one run, and none failed or was repeated.

| From | Saved writes, each confirmed once: release build of dbf69b5f | Debug build of 594b81c3 | Conflicts corrected | Changed confirmed outcomes |
| --- | ---: | ---: | ---: | ---: |
| 25c4fd6 | 143,801 | 143,618 | 130, 139 | 0 |
| 0dcaae3 | 143,169 | 143,493 | 139, 142 | 0 |
| 76cf9550 | 143,214 | 143,823 | 144, 140 | 0 |
| 2dee6307 | 143,523 | 143,911 | 143, 151 | 0 |

About 140,000 of the writes are bulk receipts, which only force the snapshots. From 2dee6307, a write of every online node must be confirmed after each single upgrade, and
three devices spend protected shares before and after the raise. The check did not show that a share stays a limit, and it implied only indirectly that the old release's conflicts
stay open. The second runs assert both. `scripts/check_mixed_cluster.py` passed on both builds, with 2dee6307 as the other program.

## Installation

**`scripts/check-install.sh` failed on 3ad38c37: the workspace could not be packaged.** A test of the frozen ledger had gained a development dependency on the current one. With a version,
that is a cycle for `cargo package`. CI does not package, so nothing had shown it. The dependency now has only a path. On 23ef04dd, both installations ran the demo.

## Formats

A script compared every type that derives `Deserialize` with 2dee6307. The record kinds, methods, topics and file names were compared by reading.

- No released type in postcard encoding has changed. The changed ones are JSON, and their new fields have defaults.
- Each new message has a new method, topic, query key or format byte. Each new file has a version in its name or header, or an existing format.
- The authenticator of an invitation now also covers its operations. A token of 0.3.0 has none, so by reading, its hash is unchanged.
- The formats lacked the records `Y`, `Wt` and `Wu`, the older `q`, `j`, `J` and `S`, the files of invitations, joins and damaged inodes, the new fields of `clock.json`
  and `accounts.json`, that authenticator, and all application queries. They have them now.

The help of all 105 commands and the OpenAPI document differ from 0.3.0's only by additions, wording and the default rules version. The changelog's other changes come from the authors of the fixes.
Nodes only display the program's version: the raise compares rules versions.

## Fixtures

`format-4` has about 480 kB. As for 0.3.0, the release's code with smaller thresholds wrote the directories, and the unchanged program opens them. The scripts are not in the repository, since
nobody may regenerate them.

To see what a replay pins, each of the 70 uses of `has_rules_6` in `rules/` was made to return false in turn, on 205fd8f0:

| Replay | Planted changes that it detects |
| --- | ---: |
| The hub's history of about 520 entries, which is the method of 0.3.0 | 25 |
| The recorded steps of the ledger's tests, and of the first histories of the goods and escrow models | 66 |
| **Those, and four further scenarios** | 68 |

The steps were recorded in the reference replay, with each entry's bytes and context, so a later change of a test or a model cannot change them. There are about 12,000 in 130 kB.
Each has a 16-bit hash of all rows, and a difference persists in the later steps. The two undetected changes are the missed count of a merged chain's entry, and the quantity that is
checked after a partial draw on a share. The scenarios that were written for them did not reach them. Neither replay pins the precheck, the planner or the reconciler, whose results are entries.

The new methods and the new topic are pinned by literal bytes, and the application queries by one recorded exchange of each kind. The unmarked receipts have none, and the pages of a site index are pinned only as
its stored run. No fixture has a `.salvage` directory or the record `U`.

Three wrong guesses were about the generator:

- A device builds a snapshot only if it runs while the history reaches the interval. One that was restarted then did not prune.
- A pruned device forgets old logs durably only with its next segment. Until then, the test's control could still find a forgotten log.
- A hub that is killed can have an archive to which no chain state refers yet, and opening removes it.

With those corrections, six fixtures that were generated at once all passed. An earlier one passed 12 times on two cores, and another with the wall clock 400 days back and 800 days ahead.
One generation took 254 s instead of about 60, at a load of 300 and with its files on the shared disk. The cause was not examined.

## The released product

The checks below are of 5adaf211. Since then, the product has one further change, [in the search for repeated writes](../bugs/0.3.0/reversed-retry.md), and `kumo check` one. The fixtures were regenerated on it. Each check ran once on a release build without link-time optimization,
unless it builds its own.

| Check | Result |
| --- | --- |
| Upgrades from 2dee6307, 76cf9550, 0dcaae3 and 25c4fd6 | 143,811, 143,099, 143,284 and 143,558 saved writes, each confirmed once. The mixed cluster passed. |
| Installation from a package and from a Git URL | Both passed. |
| The 195 reproductions of 0.3.0's bugs | K33, K64 and K77 show, and none with `--control`. One has an obsolete setup; its adapted copy is an extended case. |
| Goods model | 1 of 200,000 fresh histories [failed](../bugs/0.3.0/goods-model.md), in transit under a reused name. |
| Escrow model | None of 100,000 fresh histories failed. A first attempt in one process was stopped after 1,000 s, with no result. |
| Simulator | None of 2,000 fresh seeds failed. The goal of 100,000 is not met. |
| [A record of 15 hubs and 108 devices](promise-check-0.4.0.md) | It fails one timing check. |
| [The truck merge](../bugs/0.3.0/cost.md) | 27.00 s against 26.73 s |

Two larger suites ran on 1b8235ea, shortly before the freeze:

- **The 167 reproductions of earlier releases' bugs.** Two had come back during the fixes, and are fixed again: `correction_closes_later_handoff` and `retried_bundle_blocks_confirmation`.
  Nothing in the repository had covered them, so that suite should have run sooner. K16 shows. The three cases of `run_limit_abort` miss their setup's time limit, as for 0.3.0.
- **The 433 default and extended cases.** Two failed: [a retried count](../bugs/0.3.0/retried-count.md), which is open, and [a wrong script](../bugs/0.3.0/site-index-timeout.md).

No tester has tried the fixes of imports1 and imports2, or the last flags for returns.
