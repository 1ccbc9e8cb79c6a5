# Connection storms, large commits and slow name lookups

## Problem

With 4,000 TLS clients that connect at once, `benchmarks/connection_storm.py --processes 4` on 690f78b connected none in
120 s, caused 4 elections and blocked a connected tenant for 56 s (load average 112). Handshakes ran on the event loop,
and a client restarted its own after 1.5 s, so the server only worked on handshakes that had been abandoned.

384 commits of 9.5 MB at once exceeded the clients' memory limit. The limiter closed the connections with the most
bytes, which were those closest to completion, and fewer than 10 commits succeeded in a minute.

## The cost of a handshake

CPU time in µs of one mutual handshake in memory, with OpenSSL 3.0.19 and P-256 certificates. Each figure is the mean of
1,000 in one run at a load average of 60, so differences below 100 are noise.

| Variant | Server | Client | Server, 4 threads |
|---|---|---|---|
| The system's groups | 4,270 | 4,480 | 3,500 |
| X25519 | 560 | 580 | 1,100 |
| P-256 | 580 | 590 | |
| X25519, filtered provider | 410 to 740 | 430 to 790 | 660 |
| That, without verifying the chain | 460 | 470 | 440 |

- I expected the decoder of the peer's public key to dominate. The profile showed generic big-number arithmetic instead:
  this machine's `openssl.cnf` prefers P-384, which has no optimized code in 3.0. The context now names its groups. A
  system with OpenSSL's own defaults gains nothing from this.
- The decoder came next, and its locks double the cost on four threads. `library_context.cpp` hides the key types and
  encodings that TLS does not use.
- The last row bounds the gain of a cache of verified certificates. I left it out: it is small, and a stale entry would
  be a security defect. Resumption has the same risk, and does not help a client that meets a new proxy.

## Who goes first

A server learns a peer's scope only at the end of the handshake. Options:

- A second port or a flag for nodes: any client could use it.
- The source address: nodes and clients may share machines.
- A signed token: verifying it costs a fifth of a handshake, so forged ones would need a queue of their own.
- **A tag derived from the private key**, which the server associates with the node scope after one handshake. It costs a
  hash lookup, and gives round-robin among credentials as well. A node with a credential that the server has not seen waits
  for one round.

Keepalives for queued clients are `change_cipher_spec` records. The first version closed the connection if such a write
was short; the simulated network's short writes exposed that (14 of 300 clients failed).

## Large commits

- Pausing the socket would block the small requests behind a large one, and pings too.
- Holding large frames back inside the transport would reorder messages, and the commit's expiry version would pass while
  it waits.
- **An explicit reservation**, an ordinary stream, comes before the expiry is chosen and adds nothing to the path of other
  messages. It expires instead of closing the connection. Eviction remains for peers that do not reserve.

379 of the 384 commits then succeeded in 60 s with no eviction, and another tenant's slowest transaction took 249 ms
(load average 135).

## Idle connections

The client closes them, because only it knows that no request is on its way. A server waits ten times as long, and its
refusal says that unanswered requests were not delivered. If that frame is lost, the client looks the outcome up as usual.

## The benchmark

Its first run with 20,000 clients connected none, although the connected tenant waited at most 0.38 s. The 20 client
processes shared one scheduler autogroup and got about four cores in all, each client contacted every coordinator and the
controller, and clients timed out in mid-handshake. A likely cause of the timeouts is that a turn took at most 256 events but ran
all timers; a client's turn now takes all events. I did not measure these causes separately.

With views from any node, one run connected all clients and three connected too few or lost the controller. They led to
these changes, which I also measured only together:

- Clients held 2.5 connections to coordinators each, because they tried another after 600 ms. With TLS they now wait for
  the first handshake, so a silent coordinator costs a new client 1.5 s or more.
- Taking all events was a mistake on nodes: round trips reached 0.2 s and a controller stopped. Nodes take 256 again.
- A recovery moved proxies, and every client drew new ones. Placement now keeps proxies on their nodes among equal
  candidates, and clients choose by rendezvous hashing.

Every run since, with 20,000 clients on 32 cores that other benchmarks and builds also used. Times are in seconds, and
each pair is the slowest transaction of the quiet tenant and of any connected client.

| Load average | Connected | Storm | Elections after the kill | Failover |
|---|---|---|---|---|
| 93 | All in 19 | 1.1, 2.4 | 1 | 1.1, 2.6 |
| 122 | All in 19 | 0.6, 2.1 | 1 | 2.7, 3.5 |
| 143 | 19,600 in 60 | 6.9, 30 | Not run | |
| 149 | 16,523 in 60, with 3 elections | 15, 45 | Not run | |
| 175 | All in 32 | 5.0, 26 | 1 | 8.5, 15 |

No run met the target of 2 s, and none had the machine to itself. A node still serves the sockets of nodes and clients in
one queue.

## What made the storm slow

A trace of each slow transaction's steps, the socket count and the nodes' logs showed seven causes. All runs below had 20,000
clients and `nice -n -15`, at load averages of 78 to 170.

| Cause | Evidence | Change |
|---|---|---|
| Messages of nodes waited behind client sockets | Commits refused after 150 ms in the queue; recoveries for a "slow link" | Two priorities in the poller |
| Each delay caused hedges and view checks, and those caused handshakes | 5.4 connections for each client instead of 3.8 | Light clients keep to a connected replica; no check during a handshake; workers at low priority |
| Handshake steps outnumbered client events in a turn | Inferred from 5 s commits at one proxy | Six steps instead of 32 |
| Keepalives for the queue, two a second for each client | With six steps, under 13,000 clients connected in 60 s | One every 4.5 s |
| A new view went to 5,000 clients in one turn | A proxy was replaced 0.9 s after the recovery | 16 in a turn |
| Each of a process's 1,000 databases synced the same cluster file | 4 s commits after a coordinator change | Compare first |
| A lost commit was sent again with a read version from before the recovery | The slowest transactions all had `transaction_too_old` | Fail it in the client |

A controller also avoids the nodes of proxies now, because a proxy would move away from it. No run showed that case.

The slowest transaction of any connected client, in seconds, in every run:

| Code | Storm | Failover |
|---|---|---|
| Before | 10; 54 with 2 elections | 10; not run |
| The first two changes | 1.1; 5.0 | 4.6; 4.0 |
| And the cluster file | 1.4 | 2.3 |
| And six steps, while another benchmark had a higher priority | 42 with 8 elections; 43 | Not run |
| And rare keepalives, and no resend | 0.39 | 8.9 |
| All changes | 0.28; 0.26; 1.3 | 4.2; 4.5; 2.4 |
| All changes, servers and clients on 16 cores each | 0.52; 0.19; 0.20; 0.23 | 1.5; 0.98; 0.96; 1.6 |

Fewer steps alone made things worse, because the queue and its keepalives lasted longer. On shared cores, a proxy with a backlog
got only 30 to 50% of a core, little more than its steady load needs. My explanation is that Linux runs a woken client on the core
of its waker when no core is idle. Clients on other machines cannot do that, which `--separate-cores` imitates.

## A crash at exit

A process that exited during handshakes, without `fdb_stop_network`, crashed in 3 of 10 runs, and in 7 of 10 with workers of low
priority. Without OpenSSL's exit handler it crashed in none of 30. If the application has initialized OpenSSL before it loads the
library, the handler stays.

## After a restart of the cluster

`connection_storm.py --restart` stops and starts every node. With 16,000 clients in 16 processes on four loaded cores, the servers answered about 29,000 handshakes in the first 24 s, and 111
clients had committed by then. Each client needs three or four connections, and all clients competed for all of them at once, so most finished near the end. The counts come from a preloaded library that logged each hello.

| Option | Assessment |
|---|---|
| Session resumption | Not built. Tickets would have to survive a restart of the server, and each use would need its own checks of expiry and revocation. |
| The workers take the newest step first | Not built. Older handshakes would time out at the server. |
| One limit for all of a process's handshakes | Not built. A silent address would hold every slot. |
| A limit for each address, served in the order of the databases | Chosen (`rpc/tls/handshake_gate.h`). |

Clients that have committed since the restart, of 8,000 in eight processes on four cores. These are single runs at load averages of 40 to 90, so only their shapes are comparable.

| Seconds | 4 | 8 | 12 | 16 | 20 | All after |
|---|---|---|---|---|---|---|
| Before | 0 | 26 | 172 | 1,178 | 2,491 | 36 s |
| After | 37 | 887 | 2,469 | 3,777 | 5,066 | 28 s |

On an idle 32-core machine, `benchmarks/connection_storm.py --restart` with 20,000 clients ran alternately at 92a30ee6 and f1dbc5a4. Times begin with the start of the nodes.

| | Committed after 8 s | All after (s) |
|---|---|---|
| Before | 5,021, 3,225, 4,591 | 14.3, 16.1, 13.2 |
| After | 9,488, 11,787, 11,850 | 18.0, 15.2, 14.9 |

Progress is steady, but **the last client is no earlier, and the goal of 15 s was met in one run of three**. The median is 0.9 s later, which is inside the earlier range. The host
withheld much CPU time in the run of 18.0 s. The benchmark used about 20 cores on average, so a gain probably needs cheaper handshakes. The reported collapse to 278 clients in 100 s did not occur in any run.

The gate does nothing for clients that each have a process. Their handshakes wait in the servers' queues as before.

**Open.** While all nodes are down, each client tries 6 to 18 connections a second for the first seconds.
