# The cost of the C ABI

## Problem

The native client runs on the caller's event loop. The C ABI must accept calls from any thread, so each future crosses to the
network thread and back. A wake-up costs more than the client's own work on a read.

## Design

Calls are closures copied into one shared buffer, with their keys and values, so a call allocates at most its future. Calls
that nobody waits for (create, set, most options, destroy) do not wake the network thread. That has a trap: a timeout counts
from the creation, which now runs late. The calling thread therefore passes its own clock reading.

## Read-only commits

Every binding commits every transaction, so a read cost two round trips between threads. The network thread now publishes,
after each operation, whether a commit would succeed and until when; the calling thread tracks whether it has written. With
64 threads that each block on one read and its commit, in alternating runs on 32 shared cores (load average 32):

| | Transactions/s | CPU per transaction |
|---|---|---|
| Before | 29,000, 29,800, 35,000 | 66, 67, 49 µs |
| After | 42,500, 45,100, 49,900 | 41, 38, 30 µs |
| FoundationDB 7.3.79 | 13,800, 13,700, 13,600 | 123, 110, 117 µs |

The same commit also removed one coroutine frame from each first read; that gain was not measured by itself.

## `tenant-mix` per client core

`cirruskv bench --keys 200000 --processes 1 --clients 500 [--library build/lib/libfdb_c.so]`, with the generator and its
checks included:

| Load average | Native | C ABI |
|---|---|---|
| 28 (one run, three combined nodes) | 197,000 | 84,000 |
| 43 (three runs, nine nodes) | 98,000, 107,000, 100,000 | 70,000, 69,000, 74,000 |
| 58 (three runs, 2,000 clients, 100,000 keys) | 82,000, 79,000, 79,000 | 60,000, 54,000, 56,000 |

The C ABI misses the goal of 90,000 in these runs. Its profile is flat: the largest entry is the allocator, at 8%, and the
kernel has 18%. About a third of the total is the benchmark's own thread. No run had an idle machine.

## Large inputs

| Workload | Client CPU per commit: native, C ABI | FoundationDB |
|---|---|---|
| 2,000 conflict ranges | 0.38, 0.49 ms | 10 ms |
| 20,000 conflict ranges | 4.6, 6.7 ms | 170 ms |
| 100,000-byte values | 67, 87 µs | 157 µs |
| Reverse scan of 10,000 keys | 2.6, 4.9 ms | 8.7 ms |
| 10 MB transaction | 37, 38 ms | 20 ms |

The last row is a loss. Page faults on new 10 MB buffers were 37% of its profile, and in that run a third of the commits were
sent twice. Reserving the mutation buffer once, instead of doubling it, changed nothing measurable (36 and 38 ms).
