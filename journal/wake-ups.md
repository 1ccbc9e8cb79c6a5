# Wake-ups of a lightly loaded node

## Problem

On the slice at 25,000/s, a transaction cost storage 270 µs, against 13 µs for all servers on one busy machine. A node gets about 1,000 reads,
700 disk completions and 250 stream batches a second, and nearly each is a wake-up. The profile is flat, and short functions such as the
allocator's lead it, which suggests that the caches are cold after each sleep. Cache misses of rows took 62% of the event loop (`cold-reads.md`),
and the network with TLS about 25%.

A temporary build switched settings every 5 or 6 s during one load, for three or four rounds. Two of my first profiles were wrong: a server's
window began late, after the clients had ended.

## Options

| Option | Cores before, after | Latency | Verdict |
|---|---|---|---|
| A timerfd that stays set, in place of epoll's timeout | Logs and stateless roles 2.54, 2.42; storage 6.8, 6.5 | Same | Kept; it also needs no fallback for old kernels |
| Keep /proc/self/statm open | 1.5% of a storage profile | | Kept |
| Storage wakes at most every 1 ms; 2 ms, with RocksDB's reader | Storage 6.8, 6.4; 6.7, 6.3 | p50 +0.2 ms | |
| Every 1.5 ms, with our own table reader | Storage 6.42, 5.56 | Same | Kept, as below |
| Streams wait 20 ms unless a read needs them (cf13a53) | Storage 6.42, 5.81; logs 1.00, 0.94; 0.55 fewer packets for each transaction | Same | Removed |
| Both, waking every 3 ms | Storage 6.42, 4.79 | p50 +0.2 ms | |
| Logs and stateless roles wake at most every 0.5 ms | 2.54, 2.42 | Writing p50 +1 to +3 ms | Rejected |
| Huge pages for a small heap and for the code, on two of eight machines each | Within the 20% by which machines differ | | Rejected: 45 MB of a 256 MiB node |
| Our own TLS record layer | Not built. OpenSSL has 8 to 11% of a storage profile, and at least the cipher would remain | | |

## Who decides the interval

A fixed interval would slow every read on a fast network, and every later read of a transaction. A first read, however, waits for its read version,
which takes twice the hops. Only the client knows that slack, so it sends a quarter of its last read version's latency. Any other read sends zero, and ends the
moderation for 10 ms. A chain of dependent reads thus waits once, for at most 2 ms.

The slow streams were removed although `tenant-mix` gains from them, because nearly all its reads are first reads. By reasoning, any other read at a
fresh version waits one more round trip, and a read of a key that was just written two. Moderation merges most of the same wake-ups.

A later design pauses streams only while few reads wait for them, and moderates only frequent reads: `paused-streams.md`.
