# The chain's protocol version

## Problem

The checks of concurrent membership changes were gated on the application's `rules_version` being at least 3, because that was the
only version in the chain. A custom application starts at 1. A model tester raced a role change with a removal on embedded nodes:
the removed key was a writer again in 39 of 40 races at version 1, and in none at version 4. Hubs of three releases also had to derive
equal effects, so `derive_effects` had four variants, and a repeated `Put` marked a checked promotion.

## Options

| Option | Result |
| --- | --- |
| An admin raises the version, as for the rules | Not built. A database without an attentive admin keeps the bugs, and an embedded node has no code that raises anything. |
| A hub appends a control entry that raises it | Not built. It needs a new entry kind in three codecs. A backlog can precede the entry, so a new leader would still need the old checks. |
| The leader adds the raise as an effect of its first checkpoint | Chosen. |

Only link protocol 3 connects, so a certificate for that checkpoint proves that a majority runs this release. A leader therefore has one
set of checks. An idle leader appends one empty entry, so that the raise does not wait for a write.

Confirmed history replays from the effects in its checkpoints, which are never derived again. The only old derivation that a hub still
meets is a checkpoint that an old leader proposed and a new one must adopt. A follower accepts any subset of its applicable entries,
which covers all three releases in 15 lines. Hubs are trusted, so the exact check only guarded against bugs.

The genesis record and the chain state had no version tag, and their hashes must stay. Each ends a part with a list that is never
empty, so an empty list introduces the new fields. A prefix in the nonce, as for the planned hub count, has no room for the period length.

## Found on the way

A raise of the rules that was checked against the old hubs still applied after a concurrent promotion. The opposite order was already
rejected. Both are now.

## Cost

A membership change that an earlier release saved, and that is still unconfirmed at the upgrade, is `invalid_change` and must be repeated.
