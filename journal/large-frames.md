# Buffers for large frames

## Problem

With 10 MB commits, a profile showed about 60% of the commit proxy's CPU in page faults and `madvise`. A connection grew
its buffers for each large frame, and shrank them right after it.

## Options

| Option | Assessment |
|---|---|
| Grow once, to the size in the frame's header | Not tried: 13 bytes from a client would then reserve 32 MB. |
| Never shrink | Not tried: each connection would keep the size of its largest frame. |
| Shrink 1 s after the last large frame | Chosen. |

A single-threaded echo of 10 MB over loopback, in ms of CPU per message (best of five rounds, three alternating runs on
a shared machine):

| Version | Plaintext | TLS |
|---|---|---|
| Shrink at once | 28.0, 27.5, 30.9 | 38.1, 33.6, 47.2 |
| Shrink after 1 s | 7.9, 10.9, 9.9 | 21.8, 19.0, 18.4 |

The effect on a cluster was not measured. The cost is that a connection holds a large buffer for up to 2 s longer.
