# promises-3: a linked majority elects no leader for 37 s (open)

A model tester saw this once, in a recorded run. Three of four hubs were `current`, one behind a camp's uplink. The cause is unknown, and the
machine's load average of 90 is not ruled out. No fix was tried, and it has no test.
