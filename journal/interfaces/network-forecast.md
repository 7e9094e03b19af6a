# The forecast of all sites

## The problem

Finding who runs out took one `kumo site-report` for each site: 4 s for 150 small sites, with no goods in transit and no orders. The goal is one page in 1 s for 150 sites
and a million stock rows, also just after a restart and under steady writes.

## Where the rates come from

| Option | Result |
| --- | --- |
| One report for each site | Not built. A report of a site with 5,000 rows takes 0.35 s, mostly for replaying the unindexed entries and for strings. |
| Rates in the view's rows | Not built. It changes the rules and every row's size, and each camp would download it. |
| A cache that follows the writes | Not built. It is empty after a restart, and a reorder or a backdated issue invalidates it. |
| One pass over the stock rows and the posting index, for each request | Chosen. It has no state, and gives the same rates as a site's report. |

The sites are read in 24 ranges on up to four threads. Unindexed and unconfirmed entries are replayed once for all of them.

## What counts as supply

Adding the goods in transit to the stock hides a site whose shelf is empty a week before its truck arrives, so each supply has an arrival day. An overdue shipment may never
arrive, and an order at an empty depot certainly does not, so neither counts. Ordered goods move from the supplier to the site, so that two camps never count the same lot.
A depot's rate already includes dispatches, so its own date is early by up to one cycle of orders.

The projection is exact, in integers. A property test compares it with a day-by-day model on 20,000 seeds.

## Measurements

`scripts/time_network_view.py`, on the `fast` profile and three cores of a machine with a load average of 40 to 190. The table has medians of five runs, in seconds.

| Workload | Route | Just after a restart, one run | Under writes | Page |
| --- | --- | --- | --- | --- |
| 250,000 items with 4 lots, which all sites share | 0.39 | 0.68 | 0.37 | 0.73 |
| A million items with one lot each, all distinct; first version | 4.8 | 2.4 | 3.9 | |

The limit is two scans, of the rows and of the index. A scan of a million rows takes about 0.1 s of one core.

The second workload was not tuned to. It took 4.3 s of CPU time, and three quarters of that were cache misses in two binary searches: for each row among its item's 150 lots,
and for each record of a run among its range's items. I had guessed that the allocations would dominate. The lots are now in a hash table, and the search among the items gallops from
the previous result. In the `dev` profile, both changes together cut a request from 4.5 to 6.2 s of CPU time to 3.3 to 4.0 s, with equal totals. That workload still misses the goal.

## What is left

- The pass reads one summary for each item of each run, also of runs that ended before the 30 days. That grows with the database's age. A run's footer lacks its newest time, which would let it skip them.
- In the run that spans the start of the 30 days, it decodes every posting, which can be 16 million. Histories above 3 million entries were not measured.
- A device that has pruned its history cannot ask a hub for the forecast.
