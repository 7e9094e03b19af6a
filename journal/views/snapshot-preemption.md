# A stored snapshot preempts replay

## Problem

A fast-forward waited until the view had applied every stored checkpoint. In [the collapse](../merge/collapse-0.4.0.md), one device stored its snapshot and installed it
9 minutes later. In the simulator, a device with a slow view applied all 161 stored entries before a snapshot that replaced their rows.

The wait came from a bug: after a kill, the outcomes that the earlier process had shown were only in checkpoints that the view had yet to replay.

## Decision

The wait covers only the checkpoints that were stored when the process started. The outcomes of the node's own entries between the view and the snapshot
are requested from a hub, as those between the chain and the snapshot always were. The view replays meanwhile, and whichever yields them first ends that wait.

Rejected: no wait at all, with every outcome fetched afterwards. A device that restarts offline would then take back confirmed receipts.

## What remains

- A process that starts with many unapplied checkpoints replays them. Nothing durable says how far the earlier view had come.
- A snapshot that the stored chain has already passed is not installed, however far the view lags.
