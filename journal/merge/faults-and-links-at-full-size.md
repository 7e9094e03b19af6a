# The return of every camp, with faults and on other links

## The question for separate machines

With steps, what do a lost leader, seven lost hubs, a paused majority, a split of the hubs, a partial return and other links add to the return of 150 camps?
One machine cannot answer that: the 15 hubs alone keep 30 cores busy, so any run there measures the machine.

The hubs are the subject, so the smallest cluster has 15 hubs of 4 cores, and 25 machines of 4 cores with six camps each. A camp has one process,
and eight signed logs. Its uplink is emulated on its machine.

After the changes below, does the return meet its goal with all 1,200 processes, and does a split heal within 60 s? Those processes need 75 machines of 4 cores.
