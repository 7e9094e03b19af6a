# K24, D8: a damaged node misorders a write that a peer returns (open)

- **Found by:** the simulator, with seeds such as 2000423059166 on release 0.3.0. A model traced that seed again.
- **How it shows:** a node has lost both copies of some writes. A peer returns a write `U` of which the disk has no record, and `U` lacks a dependency.
  The node's own view shows `U` before its staged write `R`, although `U` had seen `R`. No other view and no checkpoint has that order.
- **No order is right.** In one execution `U` is from after the disk's backup, and follows `R` through a missing anchor. In the other, `U` precedes `R`, which
  follows it through a missing anchor, and damage took its record. The readable entries and records are equal.
- **Options, judged by reading:**

  | Option | Why it was not built |
  | --- | --- |
  | Omit `U` until its dependencies arrive | In the second execution that hides a saved write which the node stores, so its units can be issued again. That is worse than a wrong tentative order. |
  | Name every own unconfirmed log in the heads | It fails when the missing entry between the two is an own write too. |
  | A counter of the node's logs in each entry | A restore repeats its values, and it changes the entry format. |

- **Test:** `known_issue_a_damaged_device_misorders_a_returned_write_whose_dependency_is_missing`.
