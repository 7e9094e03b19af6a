# disks6: One wrong clock erased a device's offline cards

A model tester found it on 2dee6307.

- **How it showed.** The site index started nine months in the future, for good.
- **Cause.** The median counted the device's clock twice, and a stored start was never revised.
- **Fix.** Retention ends at the earlier of the device's time and the other writers' median. An index that starts after both is downloaded
  again.
- **Tests.** `wrong_clock_erases_site_index.py`, and `site_index.rs`: `a_wrong_clock_expires_no_card`.
