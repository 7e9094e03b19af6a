# What a lagging node passes on, and what a refused change leaves

## Removed members behind a lagging node

A hub that had missed a removal forwarded the snapshot that it was downloading to the removed tablet. Reading every call that sends a
message found the same kind elsewhere: snapshot announcements, chunk requests by hash, forwarded outcomes, staged entries that follow
a missing checkpoint, batches relayed whole, and a `Want` still being served after the removal. Checkpoints, history and packs come
from the node's own chain, and were safe.

- Forwarding nothing before the node's own chain has it is the simplest rule, but a camp's devices would start their download only
  after their relay had finished. Not built.
- Relying on the order of a member update and an offer on one link fails with 0.1.0 hubs, which stop sending updates after 3 s.
- Chosen: the update's checkpoint count says where its members hold, and a confirmer sends one at the count of each snapshot that it
  recommends. The wire format is unchanged, and a 0.1.0 hub's count is a lower bound, so it costs only the early forwarding.

The first version of the entry rule failed 8 of the simulator's fixed seeds on liveness: nothing announced a log again when a checkpoint
made more of it relayable. A run is judged by its first entry, because a stolen key could otherwise end a run with a distant checkpoint
count and block the honest entries that depend on its start. Runs are therefore no longer joined across a membership change.

## A new confirmer that is no member

It must be a member to catch up, so 0.1.0 added it as a reader and then refused the request. Demanding two commands would break scripts
that use one. Now a member first reports that the key is connected, and once the reader entry exists the request is `pending` and
completes by itself. That passed in the simulator and failed on real processes, where a non-member's connection never becomes a link;
the transport now reports such keys.

Refusing a removed key inside the checkpoint's effects would also cover concurrent requests, but 0.1.0 hubs would derive other effects
and stop confirming. The admin's node checks instead, after catching up, and leaves out rows that change nothing.

That left a role change that is concurrent with a removal. Writing it as a removal plus an addition would fail on 0.1.0 hubs too, but
a removal goes by name: after a replacement it would evict the new tablet and readmit the old key. So the effects do refuse it, from
rules version 2 on, when no 0.1.0 hub is left.
