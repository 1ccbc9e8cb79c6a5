# Bounding the work of a request

## Problem

Limits counted bytes. 20,000 clears of a whole tenant (80 kB) were copied for each shard, exceeded the frame limit and caused ten
recoveries. Commits with 500,000 conflict ranges stalled a resolver for seconds; see [the conflict set](conflict-set.md).

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Repeated clears | Refusal: FoundationDB accepts them. Unclipped clears for each team: storage would still apply each one. | The proxy removes what a later clear covers, so the parts number clears plus shards, not their product. |
| Many conflict ranges | Slicing at the resolver: the version chain waits for the whole transaction anyway. Widening in the client: a server cannot rely on it. | The proxy widens them to 25,000 before the transaction has a version. Closing the gaps with the longest common prefix keeps other subspaces outside. |
| Possible result of an atomic operation | Charging all 100,000 bytes: one small append would be a bulk transaction, and two would fill a window. | A sixty-fourth, so the smallest window holds about 8 MB of possible results. |
| Mutation count | None: 10 MB holds 3.3 million mutations, at a few hundred bytes each in storage. | 400,000. FoundationDB 7.3 counts `sizeof(MutationRef)` for each, after its client has combined the writes of each key. |
| Noticing excess work in the simulator | Thread CPU time: it does not replay. Counters in the roles: they miss the loop that nobody suspected. | Counting `memcmp` calls and allocations in each turn. 56 of 61 ordinary seeds stayed below 60,000 steps. Seeds with expensive requests reached 575,000, probably from the quadratic work of atomic operations in storage, so the first limit was 2 million. |

## Wrong guesses

- A conflict range first counted as much as a mutation, 128 bytes. That made ordinary transactions heavier, and
  `OpenLoop.RecoversFromALatencySpike` failed with 479 ms against 200. A range takes one lookup where a mutation takes four,
  so it now counts 32. The failure also shows how little slack the bulk window has at that rate.
- The work of clears was first counted only up to 256 KiB, so four clears of 40 MB each could share a frame. It now counts up
  to a whole batch, and admission checks the sum with the metadata of the commit version.

## What the generator found

Before the fixes, one of its first 60 seeds was still copying clears after 48 s of CPU time. On real processes it then found that
100,000 `byte_max` operations on one large value exhausted the memory of all replicas, and that commits of 400,000 single clears
delayed another tenant by 0.9 and 2.1 s at a load average of 130. In a profile of the stateless nodes under those commits, about
60% was the sorting and merging of conflict ranges, which runs in slices.
