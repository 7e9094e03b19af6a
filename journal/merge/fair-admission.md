# Fair admission

## Problem

Every node must download and execute every valid entry, and a camp learns of its own confirmation only after all earlier checkpoints. So one writer
that sends faster than the fleet consumes delays everybody, without a bound. A hub's admission queue had four gaps, found by reading:

- A batch under 1,024 entries never waited.
- The queue was first in, first out, so an honest backlog waited behind up to 32 MiB of a flood.
- Beyond 32 MiB, the oldest batches were admitted at once.
- With fast links nothing waited, however far the views lagged.

The core thread also gave each link equal turns, whatever a message cost.

## Options

| Option | Result |
| --- | --- |
| A fixed rate per writer | Not built. A rate that protects a satellite camp would slow an honest import on an idle database. |
| Equal shares per link | Not built. A stolen key can push through any camp's relay, whose honest writes would share its place. |
| **One window, which writers with less recent usage get first** | Chosen. Nothing waits while the fleet keeps up. |

Usage counts verified entries when they are stored, from any source. A forged or repeated run therefore charges nobody, and all hubs have about the same
counts. A writer above 32,768 entries, which is four times a truck device's backlog, gets half the window. That also gives a truck at another hub priority.

## Measurements

Simulator: a flood of 200,000 entries, downlinks for 8,000 a second, and an honest backlog of 5,000 that is written one second later.

| Build | Until the honest writer sees its confirmation |
| --- | --- |
| Before, batches of 1,000 | 18.5 s, which is the end of the flood |
| Heavy from 131,072 entries, batches of 10,000 | 12.9 s |
| Heavy from 32,768, either batch size | Under the test's limit of 10 s. One window takes 4 s. |

**Wrong guess:** that the order of admission suffices. The rule that admits one batch every 0.75 s, so that a stalled camp cannot stop a truck, alone exceeded those
downlinks. It now applies neither to heavy writers, nor while the hubs hold a window of unconfirmed entries.

**Second wrong guess:** that one usage count also identifies fresh writes. Devices that had just written 100,000 entries stayed heavy for minutes, and their single writes then waited
behind five trucks: 10.8 s at p99. A second count with a limit of 512 entries now decides that.

## What remains

A flood still delays every confirmation by one window and one batch, and uses the capacity that is idle, until its key is removed. No node can refuse it: its entries
equal those of an honest import. A relay's own writes depend on what it has seen, so they wait for a flood that passes through it. Without a quorum, nothing waits.
