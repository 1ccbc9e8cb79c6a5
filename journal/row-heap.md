# A row table that stayed at its minimum

## Problem

On the fleet, storage nodes with `--memory 384MiB` and about 2,000 TLS connections had a resident size of 340 MiB, a row table of 28 MiB and no value cache.
The suspects were the connections, the engine's indexes and fragmentation.

The disk mix on one machine reproduced it: a full node, to which 2,000 idle clients then connect. A temporary build listed the pages of the event loop's heap.

| MiB | Resident | Row table | Used blocks | Their pages |
|---|---|---|---|---|
| Before the connections | 317 | 174 | 214 | 228 |
| 25 s later | 337 | 24 | 103 | 232 |

The connections took about 55 MiB, and pushed the resident size over its ceiling of 320 MiB. Eviction then freed 150 MiB of rows and no page, because the connections' coroutine frames
had filled the first gaps, and popular rows held the other pages. So the limits never returned. The indexes were not the cause.

## Options

| Option | Result |
|---|---|
| Raise the ceiling once eviction has had no effect | Not built. Each episode would take more of the room for large commits. |
| A heap of mimalloc for rows and revisions alone | Kept. The resident size fell below the ceiling, but the table then grew to its former held size, and fell to 27 MiB every 15 s. |
| Also hysteresis from a quarter of the maximum, not half | Kept; by itself it changed nothing. |
| Also evict the popular rows after a time at the minimum | Kept, after 5 s. The row heap's pages fell to 59 MiB, against about 100 without it. |
| Also lower the held size to that at which the ceiling was reached | Kept. A sixteenth for each episode had needed ten of them. |
| Our own TLS record layer, which frees OpenSSL's session | Not built. It should save about half of a connection's memory. |

## Result

The three members of one team ran the old version and twice the new one, in one closed loop on a loaded machine. These are the samples from 30 to 90 s after the connections.

| | Before | After |
|---|---|---|
| Row table (MiB), median | 27 | 93; 86 |
| Value cache (MiB) | 0 | 6 to 16 |
| Engine reads for each read | 0.77 to 0.81 | 0.65 to 0.74 |
| Resident size (MiB) | 325 to 343 | 323 to 336 |

With commits of 10 MB beside the mix at `--memory 256MiB`, the old member peaked at 227 MiB and the new ones at 229.

## Open

- The table still fell to its minimum three or four times in that minute, for a few seconds, when the engine's buffers and indexes grew.
- The row heap keeps up to 40 MiB of free blocks that only rows can use. Moving clean rows out of sparse pages would return them to the value cache.
- Only a unit test reaches the eviction of the popular rows, because no seed keeps a node at its ceiling for 5 s.
