# The merge with 150 camps on their own links

## Question

Does the truck merge keep the daily check's 26.8 s when 15 hubs serve 1,170 real devices in 147 camps, each camp behind its own satellite link?

One machine cannot answer that. With all 1,215 processes on 32 cores, the merge takes 34 s on unshaped links, because the camps need
1,200 CPU seconds. The light camps of the 12,000-device benchmark have no LAN, disk or view.

The smallest cluster that can has one machine of one core per camp, since a link's limits apply to a machine. Its 8 devices need about
8 CPU seconds in the 24 s of the upload. With 15 hubs of 2 cores and a truck of 8, that is 163 machines and 185 cores.

The plan is one run of 0bed1a24, early enough to fix what it shows, and then the release candidate on a new cluster.
