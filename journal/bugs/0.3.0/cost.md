# What the fixes cost in the truck merge

The command is `kumo bench merge --confirmers 3 --devices 38 --links field --missed-operations 9360000`. Each commit alternates three times with
2dee6307 on an idle 32-core machine, and every run verifies its result. The table has the median and the range.

| Commit | Merge | 2dee6307 | Other figures, against 2dee6307 |
| --- | --- | --- | --- |
| 9143f610 | 26.79 s (26.61 to 27.08) | 27.07 s (26.85 to 27.15) | Hub CPU 22 to 25 s against 19 to 21. Idle after 29 to 35 s against 15 to 24. Both upload 6.4 bytes per operation, and download 4.3 MB. |
| 1fb18a29 | 26.62 s (26.60 to 26.67) | 26.97 s (26.80 to 27.07) | Hub CPU 34 to 42 s against 16 to 23. The download has 4.4 to 4.6 MB against 4.3, and the upload is equal. From the link's start until every node has been idle for 7 s: 88 to 108 s against 41 to 51. |
| 93644a2d | 26.56 s (26.43 to 27.98) | 26.64 s (26.59 to 26.77) | Hub CPU 24 to 31 s against 14 to 16. Idle 42 to 48 s after the merge, against 14 to 18. The download has 4.4 to 4.7 MB against 4.3, and the upload is equal. |
| a15057ca | 26.84 s (26.59 to 26.97) | 27.15 s (27.10 to 27.29) | Hub CPU 27 to 29 s against 15 to 18. Idle 44 to 45 s after the merge, against 14 to 15. The download has 4.5 to 4.7 MB against 4.3 to 4.4. |
| 5adaf211, the last candidate of 0.4.0 | 27.00 s (26.93 to 27.04) | 26.73 s (26.58 to 26.91) | Hub CPU 24 to 27 s against 15 to 16. Idle 42 to 45 s after the merge, against 17 to 20. The download has 4.4 to 4.8 MB against 4.3 to 4.4, and the upload is equal. |

The later idle time of 1fb18a29 comes from its reconciler, which gives each count its variance. [The profile](../../merge/where-the-time-goes.md#the-hubs-cpu-time-after-the-bug-fixes) has the cause and a partial fix.
