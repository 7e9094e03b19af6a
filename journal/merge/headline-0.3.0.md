# The merge with 150 camps on their own links

## Question

Does the truck merge keep the daily check's 26.8 s when 15 hubs serve 1,170 real devices in 147 camps, each camp behind its own satellite link?

One machine cannot answer that. With all 1,215 processes on 32 cores, the merge takes 34 s on unshaped links, because the camps need
1,200 CPU seconds. The light camps of the 12,000-device benchmark have no LAN, disk or view.

The smallest cluster that can has one machine of one core per camp, since a link's limits apply to a machine. Its 8 devices need about
8 CPU seconds in the 24 s of the upload. With 15 hubs of 2 cores and a truck of 8, that is 163 machines and 185 cores.

The plan is one run of 0bed1a24, early enough to fix what it shows, and then the release candidate on a new cluster.

## The early run

0bed1a24 merged in 30.27 s, and verified all 10,503,727 entries. The setup took 405 s.

| Stage | Seconds |
| --- | ---: |
| The upload's floor, at 6.66 bytes per operation | 25.0 |
| First operation confirmed | 3.8 |
| 98% uploaded | 26.1 |
| Last hub; last truck device | 27.6; 28.6 |
| Camp devices: median; last | 28.8; 30.3 |

- The download had 5.58 MB, against 4.41 MB in the daily check, where eight devices do the work of 1,170 and leave fewer tasks open.
- A camp device used 2.3 CPU seconds until idle, so eight of them needed most of their core. I had planned for 1 s.
- The camps' write to confirmed had a p99 of 3.3 s.
- The p99 of local writes and of reads were both 1.0 s. The 2 Mbit/s limit was on the whole machine, so the benchmark's own HTTP requests
  probably queued behind the download.

## The release candidate

27ebcf71 merged in **46.96 s**, and verified all 10,504,028 entries. These were other machines, and the setup took 715 s. The limits were the same as before.

| Stage | 0bed1a24 | 27ebcf71 |
| --- | ---: | ---: |
| First operation confirmed | 3.8 | 3.1 |
| Last hub | 27.6 | 26.8 |
| Last truck device | 28.6 | 29.1 |
| Camp devices: median; p99 | 28.8; 29.8 | 28.5; 29.6 |
| Last camp device | 30.3 | 47.0 |
| Write to confirmed, p99 | 3.3 | 3.9 |

1,162 camp devices had merged after 29.8 s, and the other eight between 40 and 47 s. The report does not name them, but one machine stands out. Since its start, it had used
711 CPU seconds and waited 122 s for its host, against medians of 405 and 38. Its snapshots in the setup took 258 s, against 33. It alone logged during the merge
that decoding was slower than the link.

So the answer is: nearly, if a camp has the CPU. The hubs and the fan-out add about 3 s to the daily check in both runs. But a camp device needs 2 CPU seconds,
so an eighth of a slow core is too little. "The smallest cluster" was too small for such a machine; a tablet has half a core. I did not repeat the run without
that machine, so the product's share of the 17 s is not separated from the machine's.
