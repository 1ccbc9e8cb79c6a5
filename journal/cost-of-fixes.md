# What the fixes since 0.2.0 cost in throughput and recovery time

7defc95 and a790f43 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each run had new clusters of `cirruskv local start`:

```sh
workload="--tenants 400 --keys 200000 --clients 1024 --processes 4"
cirruskv bench --workload tenant-mix $workload --warmup 5 --duration 15
benchmarks/recovery_time.py --directory DIRECTORY --load-fraction 0 --trials 2 -- $workload --rate 100000
```

| Commit | Commits/s | Commit gap after a killed log, 6 trials | After a paused log, 6 trials |
|---|---|---|---|
| 7defc95 | 280,155; 282,106; 278,312 | 25 to 39 ms | 149 to 175 ms |
| a790f43 | 265,819; 264,039; 271,611 | 29 to 36 ms | 154 to 180 ms |

The median throughput is 5.1% lower, and the ranges do not overlap. Nothing was tuned, and the cost was not attributed to single fixes. The gaps do not differ.

The gaps were measured again in the same way for 95c8b50a: 27 to 37 ms and 156 to 176 ms, against 28 to 38 ms and 152 to 178 ms for 7defc95. That run did not record the throughput.

An earlier comparison with 29696f4 was inconclusive: 235,031, 234,681 and 286,935 against 221,762, 297,784 and 271,186, on a host that became faster
after the third run. The costs in availability are in each `bug-*.md`.
