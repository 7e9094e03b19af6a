# A user's test of the features of 0.5.0

A model that had written none of them tested the new features on real processes, beside release 0.4.0. It followed the manual, and read the code only to choose cases.

## Write-offs without a supervisor

The node summed the losses that each operation states. But the rules also derive losses, and a clerk with a limit of 50 wrote off 1,000 to 9,000 units in five ways:

| After a dispatch | The stated loss |
| --- | --- |
| Receive all but one unit as a part, close the rest as short, and reverse or amend the part | 1 |
| Receive that part, reverse it, and close one unit | 1 |
| Amend the open dispatch upwards, and close one unit | 1 |
| In one batch, receive one unit too few, and amend the dispatch upwards | 1 |
| Without a dispatch: move goods with `before_count` at a destination whose count has not found them | 0 |

| Option | Result |
| --- | --- |
| A further case for each way | It fixed the last one. The others would need a second copy of the closure's rules. |
| Execute the request on a copy of the rows, and sum the growth of the loss rows | Not built: it misses the reversal of a move whose source was counted since. |
| Execute it, and sum each lot's decrease in stock and transit, less what is issued | Chosen, as `GoodsTrial`. The stated loss remains the minimum, since a merge may apply what the present view rejects. |

A script then sent 5,400 random receipts, closures, reversals, amendments and batches for 600 shipments, as a clerk with the limit 0. It counted the accepted
requests that increased `/v1/losses`: 29 before the fix, and 0 after it. With the trial, a receipt of 1,000 lines took 0.03 s in a development build.

Two concurrent requests were each measured on the view before the other, so a closure beside the reversal of its part lost the whole shipment in 30 of 30 tries.
A node now checks and saves one request of its clerks at a time. Two offline devices can still divide such a pair between them, since neither knows the other's write.

These needed a supervisor or were refused, as they should: stale and backdated counts, and protected stock with `completed`, `occurred_at`, `precheck=false` or a reservation.
The owner's token had no limit after an upgrade from 0.4.0. An issue with the `reason` "damaged" needs no supervisor, because it is an issue.

## Other findings

All are fixed.

- `kumo enrol` with the manual's own file started the site catalogue, and a depot with stock then refused every delivery as `unknown_site`.
- An export to a directory that 0.4.0 had begun said that only members can decrypt it, although its earlier files had the whole history in clear.
- `kumo order create` accepted a site as its own supplier, and answered `rice=١٥٠` with only "invalid digit found in string".
- The rollout guide used `kumo receipt`, `--peer` and "recall" without explaining them, and did not say that its backup needs a member's key.

## What did not break

| Subject | Cases |
| --- | --- |
| Bundles | A removed member with a link gets no key of a later file or series. Four truncated and two damaged files give clear errors. A series that 0.4.0 began continues. |
| Loss of the only hub | Import on a device, takeover, a new hub with `--key-file`, and a further export to the same series, all as the manual says |
| `kumo enrol` | Semicolons, `sep=`, UTF-16, a byte-order mark, Windows-1252 (refused with advice), and markup in names |
| Forecast and orders | Four items with an expiring lot, a held lot, goods in transit and an order that the supplier fills in part, against a calculation by hand |
| `kumo health` | Two hubs of 0.4.0, a paused hub and a killed device |
| Returns | Three runs with 3 hubs, 4 devices, periods of 100,000 entries, and downlinks of 120 or 1,000 kbit/s. Each node was upgraded from 0.4.0 during a return of 250,000 entries. A second return by steps had 8 or 12 kills and pauses. Every node's stock then equalled the script's own sums. |
| A lagging hub | Two of five hubs were cut off with four camps for 600,000 entries. After the heal, one was killed and the other ran a tenth of the time. Both told their camps that they lagged, and all stock was right, also on a hub and a device of 0.4.0. |
| An aged database | With periods of 50,000 entries, a pruned device measured a write-off from its hub's copy of the entry. Once wiped, it restored the backup and took over. |
| The guides | The rollout's commands, with another loopback address, and the first application as a new crate without a lock file |

No new case drove a browser, so typed numbers in French and Arabic were only reviewed in the code.
