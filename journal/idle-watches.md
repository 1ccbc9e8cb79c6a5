# Idle watches

## Problem

Every 5 to 10 s, each watch moved its two streams to other replicas, in case both were frozen or lagged. Each new stream carries the value, and the
replica reads and hashes its own copy.

| 5,000 idle watches of 20,000-byte values; three nodes with TLS | Client sends | Nodes' cores (0.04 without watches) |
|---|---|---|
| Before (ba0adfaa) | 23.95 MB/s | 0.24 |
| With `WatchMonitor` | 0.01 MB/s | 0.04 |

Each row is one run of 45 s on a loaded machine.

## Options

| Option | Verdict |
|---|---|
| Send a digest of the value | Not built. It changes the wire format, a node of 0.3.0 would ignore the digest and fire, and the reads and timers of each watch would remain. |
| Check each watch with a small read | Not built. The cost still grows with the number of watches. |
| Check each replica with a small read | Kept. Only the client changes, so clients of 0.3.0 work, and cost, as before. |

The check must prove what a watch needs: that the replica knows a recent version to be committed. So it sets `is_known_committed` to false. It uses a version
that is 1.25 s old, so that an idle stream has delivered it, and the read neither waits nor counts as a delay that slows transfers.

The renewal also hid two other needs:

- A watch whose second stream was refused got another at the next renewal. It now retries that stream alone. One refusal defers all second streams at
  that replica for 10 s, so a client at its limit sends one value to each replica in that time.
- A replica that lost a key without ending its watches would have delayed them by only 10 s. Now `StreamApplier` must notify `WatchIndex` of every change of a
  key's value, owner or tenant. It does so for writes, clears, dropped ranges and removed tenants.

`WatchReplicaError.MovesTheWatchToAnotherReplica` relied on the renewal to reach its failing replica. It now opens 20 watches, with the same time limits.
The check also closes silent connections, so `ClientLink.WatchClosesSilentConnections` stopped detecting its seeded bug. `NewWatchStreamClosesASilentConnection` does.

Seed 880899 fails with this change on top of ba0adfaa (branch `next/seed-880899`), and takes another course without it. A read is blocked for 5 s, because after a lasting
partition of one of four machines, the recovery waits for nodes that accept logs in three zones and finds two. The fourth machine is [still opening its storage](open-leads.md#failing-seeds).

## What remains

- A node counts a watch's value against the connection's 64 MiB, although it keeps only a hash. The watches above exceed that, so some have one stream, and a timer.
- The check is a read of one watch's tenant. If that tenant's quota refuses it, all of the client's watches at that replica move, about as often as before.
- While a failed replica remains in a team of two, its watches keep moving.
- When a replica fails its check, all of its watches move at once.
