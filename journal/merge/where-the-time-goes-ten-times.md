# Where the time goes when 1,500 camps return

## The question for separate machines

How long do 1,500 camps with 42 million operations take, and what limits them? [One machine](ten-times.md) found a collapse with 300 camps, but cannot time this:
the hubs alone have 120 cores, and the camps' views need about 220 GB. The smallest cluster has 15 hubs of 8 cores, and 125 machines of 4 cores with 12 camps each.

After the changes that followed [the first run](ten-times.md#on-141-machines), does that merge end, and how slow are the writes of 1,500 connected camps during a truck's merge?
