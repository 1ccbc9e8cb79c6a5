# Runtime and RPC

## Problem

The same role code must run on real sockets and in a deterministic simulator, and a small message costs about 7 µs of
system calls against a budget of 15 µs for a whole transaction.

## Cancellation

| Option | Assessment (reasoned, not measured) |
|---|---|
| Throw into the coroutine, as FoundationDB's actors do | Needs exceptions, and every `catch` can swallow a cancellation. |
| Abort source and gate, as Seastar does | Every wait must check the source, and ending a role becomes asynchronous. |
| Destroy the frame | Chosen. A crash, a timeout and the end of a role are the same synchronous operation. |

Destruction is safe under two conditions. Each wait is an intrusive node inside the frame, which unlinks itself. And a
notification only queues its waiters, so no coroutine runs inside another and none can be destroyed while on the stack.
The cost is that a disk job must own everything that it uses, because its caller may be gone when it runs.

## Disk interface

An asynchronous file interface would need two thread hand-offs for a write and its sync, and RocksDB could not use it.
The file system is therefore blocking, and roles submit closures to named lanes. The simulator runs a closure at a
seeded time and can crash the process between two of its calls. Lanes belong to the process, not to a role, so the jobs
of an ended role cannot overtake those of its successor.

## Event loop

The loop is edge-triggered epoll, about 100 lines. Asio was the alternative. Its completion handlers outlive a destroyed
frame, so each operation would have needed shared state, and it has no hook for the end of a turn. That hook is the
batching mechanism: roles close batches in the `end_of_turn` phase, and each connection then writes once in `flush`.
A short read marks a socket as empty, which saves the `recv` that would return `EAGAIN`.

## Messages

Messages are plain aggregates, encoded field by field through Boost.PFR, so no field list is written twice. Fields own
their bytes. Slices of a shared receive buffer would save one copy, but a small long-lived slice would pin a large
buffer. Lists of rows, ranges and mutations stay in their wire encoding, so a message needs one allocation for each list.

Requests flow in one direction on a connection. A server can then stop reading from a peer that does not read its
replies, and two nodes cannot block each other.

## Wrong guesses

- Abseil's hash containers salt their iteration order for each process, which would break replay. `HashMap` is Boost's
  open-addressing map with an unsalted hash.
- Boost 1.81 has no SplitMix64; it arrived in a later release. `Random` has the three lines itself.
