# The disk mix of 0.4.0

## Beside 0.3.0

cebbc8d4 and ffe783e7 ran alternately on a 32-core machine, for 25 s at each rate. Its host was contended: the virtual CPUs waited for 2, 329 and 11 s in the runs of 0.3.0, and for
216, 81 and 239 s in the others. So the latencies decide nothing.

| Offered | Version | Transactions/s | For each server core | Read-only p99 (ms) |
|---|---|---|---|---|
| Closed loop | 0.3.0 | 28,955; 17,270; 27,858 | 7,306; 4,681; 7,028 | 598; 950; 582 |
| | ffe783e7 | 31,393; 33,701; 29,220 | 8,771; 8,589; 7,885 | 410; 426; 479 |
| 20,000/s | 0.3.0 | 19,968; 19,996; 20,083 | 5,414; 5,293; 5,368 | 22; 582; 242 |
| | ffe783e7 | 19,495; 20,002; 20,013 | 5,971; 5,714; 5,778 | 770; 18; 29 |
| 30,000/s | 0.3.0 | 29,928; 22,863; 22,862 | 7,626; 5,938; 5,793 | 256; 11,141; 9,175 |
| | ffe783e7 | 30,000; 30,000; 29,960 | 7,956; 7,897; 7,741 | 51; 33; 1,458 |

At the peak, a transaction costs storage 84 to 92 µs, the logs 10 to 12 and the stateless node 21 to 23. The stateless node costs 9 to 19% more than in 0.3.0, for a reason that is not known.
A transaction reads 6 to 8 kB from the device, from 13 to 15.

## Beside FoundationDB

These runs were on another machine than those above, whose speed is not comparable.

| | CirrusKV 196a4ae4 | FoundationDB |
|---|---|---|
| Transactions/s for each server core | 13,700; 11,152; 11,429 | 7,705; 7,711; 8,379 |
| Transactions/s | 53,154; 31,709; 31,132 | 30,248; 30,207; 32,876 |
| Read-only p99 (ms) | 291; 492; 471 | 98; 103; 95 |
| Writing p99 (ms) | 332; 565; 549 | 114; 126; 116 |
| Resident size of a storage node (MiB) | 216 to 221 | 877 to 968 |

| µs for each transaction | 196a4ae4 | FoundationDB |
|---|---|---|
| Storage | 55; 68; 66 | 88; 89; 82 |
| Logs | 5; 7; 8 | 18; 17; 16 |
| Stateless | 13; 15; 15 | 23; 23; 21 |
| Clients | 99; 118; 118 | 193; 195; 186 |
| Bytes written to the device | 2,384; 3,381; 3,011 | 925; 894; 914 |

Our second and third runs used only 2.7 to 2.8 of the 4 server cores, against 3.9 in the first, so something other than CPU time limited them. It was not examined. We write three times
FoundationDB's bytes, so the disk is the first suspect.

## The last comparison

[The manual](../../docs/performance.md#data-on-disk) has the runs of e50e58b4. Each began once the other system had been idle for 8 s.

| | e50e58b4 | FoundationDB |
|---|---|---|
| Transactions/s | 41,469; 43,700; 40,099 | 19,575; 19,873; 19,663 |
| Storage; logs; stateless (µs) | 63-69; 7-8; 16-18 | 131-133; 28-30; 34-35 |
| Clients (µs) | 119-129 | 292-294 |
| Seconds of work after the run | 7; 7; 8 | 17; 19; 28 |
| For each server core, with that work | 11,049; 11,221; 10,388 | 3,993; 3,994; 3,774 |
| Bytes written for each transaction, with that work | 2,640; 3,500; 3,621 | 10,058; 9,333; 9,177 |

FoundationDB wrote 5.7 GB after each run. In the earlier comparison that work would have overlapped our next run, which fits its two runs with idle cores. With it counted, the ratio is 2.8.

**The ratio rose from 1.4-1.8 to 2.1-2.2 because FoundationDB was slower, not because we were faster.** Each of its roles, and its client, took about 1.5 times the earlier CPU time, while ours took 1.0 to 1.3 times.
Both the machine and its build were new, and the cause was not found. So the README gives the whole range.
