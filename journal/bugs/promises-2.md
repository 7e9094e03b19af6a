# promises-2: the fleet table reports a lost contact late (open)

A model tester saw four hubs list a cut-off device as connected for 15 to 19 s, in one recorded run on field links. The manual says about
10 s. The cause is not established, no fix was tried, and it has no test.
