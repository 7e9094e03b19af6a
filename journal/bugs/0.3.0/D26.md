# D26: cards that do not explain a balance, or that fail offline

A model found it among the limits that the manual of release 0.3.0 states.

- **How it showed.** A card ended with a `stock.unexplained` line, a confirmed count's line changed, or a device answered 410 for an old count's variance.
- **Fixed.** The unexplained lines of [goods12](goods12.md) and [goods16](goods16.md), and the variance on a wrong count of [goods18](goods18.md).
- **Open.** The manual still says that a decision on an outdated entry can leave such a line. Two attempts on real processes did not show one: an amendment and a
  reversal that each merged two periods after another amendment. A site index keeps only 16 count times per lot.
- **No bug.** A count's line changes when a reconcile, a correction or a late record shows what the count included.
