# Three failing simulator seeds (open)

A sweep of about 48,000 seeds on 52b00832 found them. They were not analysed, so each may be a bug of the product or of a checker.
They have no test; `--seed` runs one.

| Seed | Violation |
| --- | --- |
| 1922011424 | Access: a snapshot offer of checkpoint count 13 goes to a key that has been no member since then |
| 1922014635 | Liveness: hubs [1, 0, 2] do not confirm WriteId(67) |
| 1000922007749 | Availability: WriteId(57) is refused: this node does not have the writer role |
