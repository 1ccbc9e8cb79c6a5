# Seeds 940016551, 940013129 and 940005835 at cebbc8d4

Each change was linked into the simulator of cebbc8d4, so that the seed kept its meaning.

**940016551: `commit_unknown_result_fatal` after 3.9 s. Fixed.** The guess had been the jumps of recoveries, but those were already excluded. Two clock jumps
of sequencers each advanced the version by 5 s, of a retention of 10 s. One step is now at most 0.5 s. The seed passes, but its run diverges at the first
long step; the test is `VersionChain.ClockJumpAdvancesVersionsByOneBoundedStep`. A command that advances the version must record its jump in `recent_jumps`.

**940013129: no commit for 5.6 s after a hung disk. Fixed.** The client's cached replicas of an outcome bucket were a replaced node and the hung one, whose
read queue was full. `server_overloaded` never invalidated a location. It now does unless a replica has recently served a read. The same run then has an outage
of 2.1 s. The test is `OverloadedReplica.*`.

**940005835: a neighbor's read takes over 1 s during a flood. Not fixed.** The storage nodes have 128 KiB of memory, and pause their stream. Each of three proxies
grants the flooder `128 KiB × 250 ms / lag`, whatever the team applies, so the lag reaches 0.9 s.

| Tried | The neighbor's slowest transaction |
|---|---|
| Nothing | 1.016 s, which is its timeout |
| The lag cancels the credit for commit latency | 1.021 s |
| The credit starts at a quarter and grows with applied bytes | 1.014 s. Enabled from the start of the run, it passed, but only because the seed drew another flood. |
| A heavy tenant gets at most its applied rate times one cycle and 125 ms, or 1/16 of the base | 0.37 s for the same flood, with the change switched on at its start; 0.09 s with 1/8 and 0.42 s with 1/32, one run each |

A trace of the credits shows why the first attempts failed. The proxies admit about 1 MB in the first 90 ms, before any lag is measurable, and the team then
applies about 100 KB/s. So a heavy tenant would have to earn its credit from the start, and refused commits must count as its demand.
`SlowTeamKnownIssue.*` has the scenario without a seed: 2.0 to 2.1 s in three simulated runs, and 0.24 to 0.37 s with the last change.

That change is the commit "Limit a heavy tenant's credit to what storage applies". It was reverted, because it costs throughput and fails five tests:

| Test | With the change |
|---|---|
| `OpenLoop.RecoversFromALatencySpike` | 2.2 s instead of under 0.2 s |
| `RateLimits.FloodOfSmallCommitsHasAWindowOnlyBesideAnotherTenant` | 23 commits instead of 80 |
| `RateLimits.BulkWriterAdvancesAtTheSpeedOfItsStorageTeam` | 5 commits instead of 10 |
| Two of `QueuePolicyTest.*` | They require a large credit in the first cycle, which is the cause itself. |

Applying the limit only after a full queue has refused commits might pass them all, but would leave the cause wherever the queue has its default size.
Untried: the team states its applied rate and free memory, and the proxies divide a first credit from that.
