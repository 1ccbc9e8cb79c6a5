# Prompt quotas, and the tenant that fills a disk

## Problem

`benchmarks/tenant_quotas.py` on 690f78b, on a 32-core machine with a load average of 50 to 80:

| Scenario | 690f78b | Now |
|---|---|---|
| A storage quota of 10 MB admits | 926, 602, 914 MB (12, 8, 10 s of writes) | 24, 16, 26 MB (0.16, 0.10, 0.16 s) |
| From a clear until growth is accepted | 18, 26, 10 s | 1.0, 1.7, 1.6 s |
| All nodes on a 3 GiB tmpfs: a neighbor's refused inserts | 1,938 of 3,868 | 0 of 2,535 |
| The same: the filling tenant stored | 468 MB | 366 MB |
| The same: the neighbor's slowest insert | 7.8 s | 6.3 s |

Part of the first gain came earlier, when size estimates began to include unpersisted rows. I did not measure that part alone.

## When to measure a tenant

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Measure every tenant with a quota more often | With a default quota that is every tenant, and an idle one must cost nothing. |
| Proxies count written bytes against the quota | They cannot tell an overwrite from an insert, and the error is permanent. |
| Written bytes only trigger a measurement (chosen) | The verdict stays with the measured size. A rotation of 16 tenants every 2 s covers lost reports. |

The old measurement also computed split keys, and waited up to 3 s for every replica. The new request returns sizes only, and waits 50 ms
after the first answer.

A trial with 20,000 one-byte rows that were then enlarged admitted 410 MB. The sample of unpersisted rows ignored a row that was present
already. It now records the growth. Operands of `append_if_fits` on a row that is not in memory can still count late.

## Whom to refuse

| Option | Verdict |
|---|---|
| The largest tenant of the team | It may have stopped growing long ago. |
| Any tenant above a write rate, at the proxies | This refuses a busy tenant that only overwrites, and a retrying filler still fills the disk. |
| Any tenant that grows by an eighth of the margin, once the team is within it (chosen) | Needs two measurements. The restriction is in the metadata, so it survives a recovery. |

The margin begins one more working space early. A running compaction lowers the free space while its bytes are still set aside, and
would otherwise make the team full after the filler has stopped. That costs 22% of the capacity of the tiny disk above.

The first version unloaded a team for as long as it had a restriction. In the simulator a spare then replaced the small member, the
stale restriction moved all shards to a new team with that same small node, and the filler was refused again. Moves now follow the
measured space, and only an evacuation or a full team may move a shard close to the margin of its destination.

The simulated file system has no hard links, so the checkpoint for the replacement can fill the small disk for 5 s. The test of added
machines therefore checks that the neighbor writes again, not that it was never refused.

The neighbor's 6.3 s come from the logs, which pause all growth while they are short of space. With the logs on another disk its slowest
insert took 0.13 s. Exempting small commits from that pause would let a flood of them fill a log's disk, so it stays.

## Byte rates

The size of a read is known only afterwards, so it becomes a debt. A role's demand includes its debt. Otherwise, while clients back off,
each role would see no demand, and would repay at the whole quota.

A throttled read used to restart its transaction, so one that needs more than the burst could never finish. The client now waits within the
attempt once a read of it has been served.

## Cost of the accounting

`tenant-mix --keys 300000 --rate 100000`, one run each, load average 83. The share is that of the meters', the rate limiter's and the growth
planner's functions in a `perf` profile of all servers; it misses what is inlined into their callers.

| Build | Share of server CPU | Commits per server core |
|---|---|---|
| 67671d2 | 0.48% | 18,978 |
| Now | 0.70% | 18,507 |
| Now, with a storage quota and both byte rates on all 4,000 tenants | 2.33% | 18,878 |

## Tenant series

Counters for a changing set of tenants lose the increase before a series first appears, which is the spike that an operator looks for. The
series are therefore averages over a minute. The largest tenants need no sweep: the key that halves each shard, which the distributor has
anyway, is a sample weighted by bytes.

The first version labelled the series with names. That broke the promise of 0.1.0 that the unauthenticated endpoint shows none, so the label is
the id unless `--metrics-tenant-names` is given.
