# CPU of a light client

## Problem

A process that runs 125 transactions/s of `tenant-mix` through `libfdb_c.so` spends about 260 µs on each, the generator included. A busy one spends 14 µs.
The goal of 80 µs is **not met**: the one change that was kept gains about 2%.

All figures are from 4 cores of a virtual machine with a load average above 100, shared with a TLS cluster of 0.3.0. The generator was that of 0.3.0 too. Variants ran at the same time,
for 15 s, so that they met the same noise. Nothing was measured on an idle machine, and this one has no hardware counters.

## Profile

With 40 storage nodes, for each transaction:

| | Generator's thread | Network thread |
|---|---|---|
| Share of the samples | 22% | 78% |
| Of which in the kernel | 7% | 25% |
| Sleeps; preemptions | 2.4; 0.3 | 2.8; 2.5 |
| `epoll_wait`, eventfd writes, `timerfd_settime` | 2.1, 1.2, 0.9 | 3.4, 1.2, 0.7 |
| `send`, `recv` | | 2.2, 2.1 |

OpenSSL has 17% of the samples, `send` 15% and `epoll_wait` 13%. No function of the library has more than 0.9%. Functions of a few instructions, such as
`__tls_get_addr`, have 0.6%, which suggests cold caches after each sleep. The client does not spin, and its four other threads never woke.

**The limit of this machine is about 70 µs.** That is the cost of a C program with two threads, one eventfd hand-off in each direction, two loopback round trips,
and no other work. The native client, which has no hand-off, takes 205 to 208 µs where the library takes 256.

## Options

| Option | µs before, after | Verdict |
|---|---|---|
| Align the connections' silence checks. A request on an idle connection woke the client again 300 ms later. | 251, 244 with 40 storage nodes; 278, 273 with 120 | Kept. The generator's processes sleep 6% less often with 120 nodes. |
| Also set the timerfd again when its deadline has been cancelled | 244, 247 | Rejected: the system calls cost as much as the wake-ups |
| Also keep OpenSSL's record buffers | 244, 245 | Rejected |
| Also wake a connection's writers only after a blocked write | 244, 245 | Rejected |
| Huge pages for the library's code | 256, 256 | Rejected |

With the kept change, two runs with 120 storage nodes showed no cost beyond their noise. A client with 500 transactions in flight took 29 and 31 µs before, and 29 and 32 after.
One client's read-only p50 was 1.10 and 1.15 ms before, and 1.02 and 1.28 after.

## What remains

None of these is built, and the gains are bounds from the profile. Together they would not reach 80 µs here.

| Candidate | Gain |
|---|---|
| Run a call on the application's thread while the network thread sleeps, and let a blocked caller poll the sockets | At most 50 µs; callbacks must stay on the network thread |
| An own TLS record layer over the cipher | Part of 43 µs, and servers gain too; it needs a security review |
| Do not wake for a first read's reply before its read version has arrived | At most one of 2.8 sleeps |
| Order the functions by a profile, so that a cold path touches fewer cache lines | Unknown; part of 65 µs |

Fewer, busier processes avoid the cost altogether.
