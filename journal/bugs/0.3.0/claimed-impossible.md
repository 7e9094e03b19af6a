# The bugs of 0.3.0 that were claimed to be impossible, or frozen

A model read each claim again against the code and the journal; it ran nothing for this page. A row stays open only if the
deciding node has the same bytes and messages in two executions, or if a fix would change confirmed outcomes. Rows with a file of
their own in this directory are omitted.

## Two executions

| Id | The node must go on if | It is then wrong if |
| --- | --- | --- |
| K1, D35 | An offline device saves a write. The brief requires that. | Its only disk is then destroyed. No other copy can exist. |
| K2 | Every planned hub has rebooted after a power cut. | Each was restored from an image of that moment. Only an operator's `--planned-hubs` permits this. |
| K3 | The operator vouches for an intact disk. | It is an image, and every node with later checkpoints is unreachable. |
| K4 | A hub was paused. | It voted, and was reverted with its memory. |
| K5, K43 | Entries or rows of which no copy is left had one content. | They had another. |
| K6 | An empty hub reaches the only chain. | It reaches an abandoned one, and no node that knows of the choice. |
| K20 | A reused shipment name has its next trip. | The same report repeats the last trip. Shipment codes remove the case. |
| K21 | All clocks agree and are right. | All are wrong alike. |
| K27 | The only holder of a waived entry is destroyed. | It returns tomorrow. |
| K44 | A run without a term was written on this chain. | It was written on the other. Its signed bytes name neither. |
| K49 | An offline device's neighbour is a member. | It was removed since the device's last checkpoint. |
| K50 | The signer is a hub of the newest epoch that the device can verify. | It was removed since, and its key was stolen. |
| K54 | A member writes an operation. | A thief writes it with that member's key. |
| K61 | A rebooted hub without a durable marker has its own disk. | It has an image. Voting in both would break P2, so it waits for an operator. |
| K63, D24 | A local write does not rely on the backlog that its node has shown. | It does. Confirming it first would break P3. |
| K65 | The holder of a missing dependency is destroyed. | It is only offline. A timeout would decide safety, so a waiver does. |

## Frozen

K34 to K37, K41, K42 and K55 are outcomes or digests under rules 1 to 4. Every node must replay those unchanged, so they end only with the
raise. Each keeps its expected-failure test in `kumo-ledger-frozen`. K45, K69 and K85 concern bytes that releases before 0.3.0 wrote.

## Not shown to be impossible

| Id | State |
| --- | --- |
| K48 | Only read, never seen. The allocator reserves its own address range, which an `mmap` without a hint does not reach. |
| K56 | Encryption at rest is a feature that the brief does not require. |
| K68 | A view that outgrows its memory on a full disk pauses, and the status says so. Spilling needs space. |
| K90 | The Android app has not run on a device. No machine here can. |

## Contradictions in the manual

Of the 24 that a model listed, the product now keeps the stronger sentence for retries, another body under an old key, forgotten
receipts, late records that equal a variance, the escrow table and `Retry-After`. For removal, inbound ports, reversals, completed
outflows, 90 days of cards and a 4xx with `possibly_saved`, the page that promised too much was corrected. The others are known issues in the README, or
sentences in the changelog of 0.3.0.
