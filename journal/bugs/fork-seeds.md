# Three fork bugs from simulator seeds

The simulator found these. Their seeds are in `seeds.rs`; they have no scripted test.

- **A losing copy showed the winning copy's entries before their dependencies** (1000700474, 1000910523). It took every staged
  entry of its log for an own write. It now forgets a log whose branch was discarded.
- **A hub never closed a forked log** (1000770280, 1000770537). Its comparison needed a segment's stored chain state, which was
  damaged. It now reads the checkpoint headers in that case, which takes time linear in their number.
- **A losing copy reported the winning branch forever** (1000771369). It had stored that branch as evidence before a snapshot replaced
  its own. It now has the replaced branch compared too.

Seed 1000000600601 was a false report. The checker required a forked log to be in the node's chain, whose checkpoint damage had taken.
