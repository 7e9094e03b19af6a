# Equal parts, and decisions beside a closure

Models wrote and ran all tests here.

## One half, recorded twice

The goods model's seed 2000001365 had a balance of 10 without a flag, and 9 on the shelf. Two offline tablets had recorded the same part, and all parts then added up to the dispatch.

**No rule can decide this.** Take a dispatch of 100. In one world, two tablets each unload 50. In the other, 50 arrive, and both tablets record them. The writers, their views, their times and
every byte of both entries can be the same in both. Any function of the entries therefore flags both worlds or neither. Only a person at the shelf knows the difference.

| Option | Result |
| --- | --- |
| Flag every pair of concurrent parts with equal goods | A flag stops protected stock until a count, so two tablets that share a truck of insulin evenly could issue none of it. |
| A part names its vehicle | Two tablets that unload one truck name the same one, and two spellings of one plate hide a repetition. |
| Ask at each part whether the rest has arrived too | It decides every case if clerks answer truly, but it is the question that failed in two releases, and nearly every answer is wasted. |
| Derive the question from the list of deliveries | A pruned device asks its hub for that list, so the Waybills page would use the uplink at each refresh. |
| **The rules keep the later of two equal concurrent parts, and the screen asks** | Chosen. It asks only where the two worlds differ, and stops no stock. |

The transit row has the entry's id. The first version omitted a delivery with a flagged line, and the model found one whose other line had added up. A fresh seed then found a part that repeated a closure, whose digest differed by a line of 0, so the record has its own hashes.
"Same goods" is an ordinary reversal. "Different goods" is a key-value row, which needs no new operation.

The price is that the row is wrong until a clerk answers. Both goods models again repeat parts that fill a dispatch, and accept a wrong row only if it is flagged or its shipment has been listed.
The question expires with the delivery's other records, after two periods. Keeping it would leave a row for every true pair of halves, on every device, for good.

## A part that is reduced beside a closure

A part of 50 was amended to 45 while another tablet closed the shipment, and 5 stayed in transit. A reversal of the part had the same fault.

| Option | Result |
| --- | --- |
| A closure always takes its whole line | Two of the goods model's default seeds failed. A closure may expect less than remains, if another truck is still on the road. |
| **It takes the rest only after a decision has added to transit** | Chosen. A decision that merges second extends the closure in the same way. |

Under a reusable name, the closure takes only what decisions have added, since the rest may be a later trip's. A line that the closure does not list has no loss to extend, so it reopens, and the row offers **Close as short** again.

`a_closure_follows_a_concurrent_decision_on_a_part_in_either_order` and its variant before the dispatch failed first.
