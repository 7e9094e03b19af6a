# merges5: A second hub ended the flag for dates before a step of the only hub's clock

- **Found by:** A model tester, in the fix of [trucks7](trucks7.md).
- **How it showed:** A late record subtracted goods that a count included, with no flag. The only hub had counted with a wrong clock, which was set before a second hub was added.
- **Cause:** With two or more hubs, a node ignored the steps that it had seen, although the count kept its confirmed time.
- **Fix:** A step of a hub's clock counts with any number of hubs. That also covers a clock that is set after the second hub is added.
- **Cost:** With several hubs, a date before a hub's step now flags a counted row too, until the leader has ordered its entries. So does one before a device's change to a hub with another time.
  After a hub's clock was ahead, that lasts until the time which it had shown.
- **Test:** `fault_tests/clocks/added_hub_forgets_clock_step.py`, which failed first.
