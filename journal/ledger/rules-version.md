# How the rules version reaches the ledger

0.1.0 pinned a rules version in the membership and stopped at a newer one, but never told the application which one was in force.
Version 2 changes outcomes, so a replay must know where it starts.

| Option | Result |
| --- | --- |
| A version in each operation | Bytes on the satellite link, and a stolen key could choose its rules. |
| The version that the writer saw | Entries of both versions would interleave for ever, so version 1 would run on rows that version 2 wrote. |
| **The version at the entry's position** | Chosen. There is one switch-over checkpoint. Version 2 must accept the operations of version 1, because an offline backlog is ordered after it. |

The version is a field of `Writer`, next to the roles. The overlay already executes its entries again when a `Writer` changes,
also across a restart, so it needed no second mechanism. The spilled overlay's format went from 1 to 2; an old one is recomputed.

A node does not raise the version by itself: 0.1.0 nodes stop writing when they meet it, and only an admin knows whether the
devices that are away have been upgraded. The request is in the status's `notices` and not in `problems`, which would raise
the alert on every device for the whole rollout.

With the real 0.1.0 binary after a raise: a hub kept confirming, a device uploaded its seven offline writes, kept its last view
and refused new writes, and a new device that received a snapshot of version 2 stayed `catching_up`. Each listed the problem.
After the binaries were replaced, all four nodes had one digest.
