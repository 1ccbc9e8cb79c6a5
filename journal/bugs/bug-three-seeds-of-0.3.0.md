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

Untried: derive a dominant tenant's credit from the applied rate in the lagging case too. It needs the neighbor benchmarks.
