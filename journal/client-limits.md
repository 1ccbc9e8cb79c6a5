# Limits on the clients of a node

## Problem

A node accepted any number of connections, and each could hold an incomplete frame of 32 MiB, 16 MiB of unread replies and
any number of streams. Each role bounded its own queue, but by count: 200,000 watches may each carry a value of 100,000 bytes.
On a node with `--memory 512MiB`, 64 connections with an incomplete frame of 16 MiB each raised the resident size to 2,072 MiB
(`tests/cluster/test_client_limits.py`).

## Options

Only the last was built.

| Option | Finding |
|---|---|
| Counts of connections and of requests | They bound no memory: 20,000 connections times one frame is 625 GiB. |
| Stop reading when the clients' memory is full | Incomplete frames then never complete, so nothing is ever freed. |
| A fixed share for each credential | No share suits both one tenant with 20,000 processes and 4,000 tenants with one each. |
| One budget, and close connections of the tenant that uses the most | Needs no setting, and a light tenant never pays. A closed connection is a fault that clients already handle. |

The limiter is told only of growth. It measures all clients when the sum of those reports reaches the budget, so no release
can be miscounted, and a request costs two additions. It frees empty buffers before it closes anything, because a connection keeps
up to 1 MiB after a burst.

The first version counted requests and watches against one limit for each connection. A client with 64 MiB of watches would then
have had every read refused for as long as they stayed open, so watches have a limit of their own.

Without TLS every peer has node access, so a node identifies itself in its hello frame. Unfinished handshakes have their own limit,
at which the oldest is closed; refusing the newest would let silent sockets exclude the nodes.

## Measurements

Each is one run on two cores of a shared machine.

| Case | Result |
|---|---|
| The 64 incomplete frames | A peak of 165 MiB |
| `large-transactions` from 24 processes for 8 s, `--memory 2GiB`, data in tmpfs | 157 commits, no connection closed, a peak of 523 MiB on the stateless node |
| The same with `--memory 512MiB` | 193 commits, 27 connections closed, a peak of 339 MiB, no violation or unknown outcome |
| 60 seeds with a budget of 300 KiB and 24 KiB of pending requests | 58 pass. In the other two, one commit needs more than the whole budget and never succeeds. |

The last row is why the budget is at least 128 MiB, which holds the largest frame. The defaults were not measured with 20,000
real clients. The budget omits the fixed cost of a connection, TLS buffers included, and the requests that a role still holds after their
connection has closed.

## TLS input

OpenSSL reads on until it has plaintext, and does not limit key updates. A peer that kept its socket full of them could therefore keep one
`SSL_read_ex` from returning. This was found by reading, and not reproduced. A connection now stops reading for the rest of the turn after
a full buffer of 256 KiB, whatever the records contain. A limit on the ratio of ciphertext to plaintext would still have allowed
seconds of work in one call with a large frame buffer.
