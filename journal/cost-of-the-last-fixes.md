# What the last fixes of 0.5.0 cost

The builds ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, each time on a new cluster. The disk mix ran at 30,000/s and then in a closed loop, each for 20 s after 10 s of warm-up.
`hot-range` then ran for 10 s on a new `local start -- --memory 4GiB`. Steal is the time for which the virtual CPUs waited for their host during the whole run.

| Build | Steal (s) | For each core at 30,000/s | Its p99, read-only/writing (ms) | For each core in a closed loop | `hot-range`, commits/s |
|---|---|---|---|---|---|
| 7dbde59d | 20 | 8,736 | 2,720/2,720 | 10,991 | 14,805; 17,454 |
| 7b1524f3 | 0.6 | 10,384 | 12.5/19.7 | 16,005 | 22,508; 25,897 |
| 7dbde59d | 0.8 | 8,081 | 17.4/25.9 | 12,033 | 25,017; 28,984 |
| 7b1524f3 | 208 | 10,444 | 2,818/2,851 | 9,743 | 8,171; 8,040 |
| 7dbde59d | 76 | 8,521 | 1,573/1,589 | 11,480 | 21,035; 23,304 |
| 7b1524f3 | 5.4 | 10,001 | 13.4/21.0 | 13,698 | 20,642; 25,195 |
| 7dbde59d | 25 | 7,985 | 95/107 | 13,559 | 18,093 |
| 1350caaf | 98 | 11,007 | 23.6/36.9 | 10,486 | 9,524 |
| 7dbde59d | 89 | 8,074 | 96/116 | 12,608 | 21,286 |
| 1350caaf | 0.8 | 10,462 | 12.4/19.5 | 13,906 | 20,926 |
| 7dbde59d | 1.7 | 7,992 | 27.6/37.4 | 12,385 | 22,566 |
| 1350caaf | 1.9 | 10,066 | 12.4/20.2 | 13,934 | 20,333 |

Half of the runs had 20 s of steal or more, so their latencies and peaks say little. At 30,000/s, the final commit does 10,066 to 11,007 for each core, and 0.4.0 7,985 to 8,074.
Before these fixes it was 10,503 to 11,244 on another host, so they may cost about 5%; that was not timed directly. In the four runs with little steal the writing p99 is 19.5 to 21.0 ms.

## The hot key

[An earlier comparison](disk-mix-at-20-ms.md#beside-the-releases) found `hot-range` 25% slower than with 0.4.0, in runs of 4 s just after a peak load. To separate that aftermath from the code, four builds each ran it twice for 4 s
on a new cluster, and again after 5 s of the peak. The table has thousands of commits/s for three rounds. The first round of 69157a11 and 357cd744 had 6 s of steal, and the others under 0.5 s.

| Build | New cluster, first run | Second run | After the peak |
|---|---|---|---|
| 7dbde59d | 25.9; 23.6; 22.3 | 24.4; 23.2; 21.5 | 15.8; 16.7; 14.7 |
| 357cd744, before the speed changes | 22.3; 24.1; 23.7 | 22.8; 21.9; 22.1 | 13.2; 13.7; 14.3 |
| 69157a11 | 13.8; 21.9; 22.4 | 16.2; 21.7; 23.1 | 13.2; 13.9; 15.2 |
| 69157a11 without ticks and request intervals | 23.2; 20.5; 24.0 | 24.4; 19.6; 21.1 | 16.8; 17.9; 18.1 |

On a new cluster the medians are 7% below those of 0.4.0, and the ranges overlap. After the peak every build loses a fifth to two fifths, and 69157a11 is 12% below 0.4.0.
Pacing was the first suspect. The build without it is the fastest after the peak, but 357cd744 has none either and is as slow as 69157a11, so that cause is not established. Nothing was changed.
