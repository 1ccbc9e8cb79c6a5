# Overloaded disks and defective ones

## Problem

Two of three bursts of 10 MB commits had triggered a recovery. The suspects were the slow-disk rule, and event loops blocked by copies.
A temporary build logged each event-loop turn above 2 ms and each log write above 3 ms. On a 32-core machine with one disk, it ran 4, 24,
4 and 24 writers for 5 s each:

- No turn took more than 68 ms, against a silence timeout of 1 s. That guess was wrong.
- A log write took 40-50 ms on average even with 4 writers, and the log was writing about two thirds of the time. That meets the rule: 40 ms, for 2.5 s.
- The previous build had 1, 4 and 3 recoveries in three runs, all with the reason "a role is on a node that is ... slow". The idle spare
  logs looked fit, although they were on the same disk, so the logs moved in circles.
- After 10-20 s at about 1 GB/s, the disk itself slowed down: single writes took up to 1.8 s, and 4 writers fell as low as 24 did.

## Options

| Option | Assessment |
|---|---|
| Allow time for each byte of a write | Not built. A disk with a long sync gathers large groups, which would excuse it. Small writes behind another node's flush would still count. |
| Write a large frame in pieces | Not built. It adds syncs, and has the second flaw too. |
| Compare with the other replicas of the group, which write the same bytes | Chosen. It needs no model of the disk. A log without replicas keeps the old rule. |

My first comparison set each sample against the peers' recent maximum. A sample is the age of a running write, so the early part of
each slow write counted in the disk's favor. Both sides now use the decaying maximum.

With the change, the same three runs had no recovery for a slow disk. One listed a second election of a controller; the script did not
record when, and it now counts only from the start of the burst. Four of 30 idle clusters also elected twice during start-up.

## A stall of all replicas

The sequencer and the controller each ended the generation after 2 s without a commit. If every replica is inside a write, that only
adds work: the fence waits for the same write. Logs now tell the sequencer that they are writing, and both timeouts stand still while all
replicas of one group are. Once any of them finishes, the others have the usual 2 s.

## A recovery that could not copy its tail

The new scenario `DiskOverload.SlowDiskAmongSaturatedOnesIsReplaced` failed although the fault was found in 2.2 s. Three new logs each read
the same tail from the disk of an old log, one after another. The reads outlasted their timeout, each failed attempt penalized a healthy
node, and the fourth attempt recruited the slow disk again. The old log had the tail in its cache all along, and now serves it from there.

| Tail read from | Simulated recovery | Attempts |
|---|---|---|
| The disk | 12.3 s | 5 |
| The cache | 0.4 s | 1 |

This chain (a busy disk, a needless recovery, failing attempts) could explain the stalls of 13-27 s in `large-engines.md`. Their logs were
not kept, so that remains a guess.

## Latency after a burst

The earlier p99 of 106-154 ms "2 s after" a burst was a fault of the benchmark. It counted from the moment when clients stop starting
transactions, but 24 open commits of 10 MB need 2-4 s more. It now counts from the clients' exit.

## Goodput

It is still missed: 48-67% of the peak in the final runs. The runs above, without a light load in between, had 87%, 100% and 100% for their
first burst, and new clusters had 58-143% on the disk. One cluster of those 16 logged two recoveries in all, start-up included; their reasons were not
printed. A profile of the proxy and a log shows copies and checksums, and no single hot spot. Each commit is refused about once and sent again. Letting a client
wait for its turn before it sends a large commit would save that, and was not tried.

## Memory

A 10 MB commit exists several times at a storage node: in the connection's buffer, decoded, and as rows. On a small node the feedback
held the resident size at 96% of `--memory`, so the first such commit passed the limit before anything could be evicted. Only free space
helps against that, so the feedback now aims 64 MiB below the limit, or a fifth. Peak MiB, single runs on a busy machine, in tmpfs:

| Node | Before: after `large-values`, after `large-transactions` | With the change |
|---|---|---|
| Storage, 256 MiB | 245, 251 (273 in an earlier run) | 200, 214 |
| All roles, 512 MiB | 502, 530 | 440, 505 |

The cost is a smaller cache below 2 GiB. `tenant-mix` on 500,000 keys, which only just fits these nodes, ran at 21,898/s in place of
38,687, and 20,526 in place of 58,757. The machine's other load varied, so the size of that loss is uncertain.
