# What the fixes since 0.2.0 cost in throughput

7defc95 and 29696f4 ran alternately on one 32-core AMD EPYC virtual machine, each on a new cluster of `cirruskv local start`:

```sh
cirruskv bench --workload tenant-mix --tenants 400 --keys 200000 --clients 1024 --processes 4 --warmup 5 --duration 15
```

| Commit | Commits/s | Per server core | Writing p99, ms |
|---|---|---|---|
| 7defc95 | 235,031; 234,681; 286,935 | 62,762; 64,954; 80,345 | 13.8; 13.6; 12.0 |
| 29696f4 | 221,762; 297,784; 271,186 | 59,968; 84,503; 76,400 | 14.7; 11.9; 12.5 |

The host became faster after the third run, so the ranges overlap. In the first and the last pair, the new code is 5.5% slower.
Three runs cannot separate that from noise. The costs in availability are in each `bug-*.md`.
