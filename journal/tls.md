# TLS and credentials

## Problem

Tenants must be confined by the servers, existing bindings must run unchanged, and the target for the cost of TLS on
tenant-mix is under 15%.

## What a credential is

Compared by reasoning.

| Option | Assessment |
|---|---|
| Server-only TLS, and a signed token in each transaction, as in FoundationDB | The application must set an option on each transaction, and each request needs a lookup of its token. |
| Server-only TLS, and a token in the hello frame | A second format, key and expiry rule beside the nodes' certificates. |
| A client certificate whose subject names the scope | Chosen. One mechanism for nodes, operators and tenants. A request costs one integer comparison, and OpenSSL does all parsing of untrusted credentials. |

The certificate names the tenant's id, not its name. Issuing therefore needs a running cluster, but no storage node
needs tenant names, and a credential cannot pass to a later tenant of the same name.

Revocations are in the register, so they reach every node with the view. A node also stores them with its identity,
because it must accept nodes and administrators before it has any view.

`cirruskv create` first ran the register's protocol in the tool. That would have let an administrator credential send
votes, so the tool now asks a node to do it.

## Path of the bytes

A custom BIO reads from the runtime's connection and appends ciphertext to one buffer. A turn's frames are encrypted in
one call and leave in one `send`, so TLS adds no system call, and the same code runs on the simulated network. Kernel
TLS was not tried.

## Measured

Commit de90f64, two 18-node clusters on one shared 32-core machine, `cirruskv bench --duration 8 --no-audit`,
alternating. Other work kept the load average at 35 to 49. CPU per commit in µs:

| Load | Plaintext, servers | TLS, servers | Plaintext, client | TLS, client |
|---|---|---|---|---|
| 40,000/s | 39.4, 99.1, 107.1, 63.6 | 54.3, 122.4, 89.9, 79.1 | 19.7, 45.5, 49.4, 34.4 | 23.4, 54.0, 37.3, 35.9 |
| Closed loop | 25.6, 25.2, 24.2, 30.2 | 43.9, 28.3, 40.4, 41.5 | 14.3, 13.6, 14.6, 15.1 | 17.5, 15.4, 17.8, 18.5 |

TLS was worse in 7 of 8 pairs, by 12% to 71% on the servers. But plaintext alone varied by a factor of 2.7, since batch
sizes depend on how the processes are scheduled, so these runs do not establish the cost.

A profile of one run does not have that problem. In six runs of `perf record` on the TLS cluster, libssl and libcrypto
had 5.8% to 10.7% of the servers' samples and 5.0% to 7.2% of the clients'. That omits their effect on caches, and about
1% in the connection wrapper, so it is a lower bound.

`benchmarks/measure_tls_cost.py --repeats 5 --duration 6 --no-audit` at commit 824f830, at a load average of about 180,
gave +30% on the servers (median; +2% to +39%) and +16% on the client. The target was therefore not met on an
oversubscribed machine, where the cluster made only 19,000 to 30,000 commits/s. The cost is per message rather than per
byte, so it should fall as batches grow; that was not measured on a quiet machine.

## Calls that find no input

The first version let OpenSSL read ahead from the socket. Each message then cost three `SSL_read` calls, two of which
found nothing, and each allocated and freed a 64 KiB buffer. The connection now reads the socket itself, and calls
OpenSSL only when it has ciphertext.

A single-threaded echo of 300 bytes over loopback measured the CPU that TLS adds to one message, as the best of 60
rounds, in eight alternating runs. Plaintext cost 5.9 to 7.5 µs.

| Version | Added µs per message | Median |
|---|---|---|
| Read-ahead | 3.66, 2.56, 3.37, 2.26, 2.50, 3.73, 2.43, 3.62 | 2.97 |
| Own input buffer | 1.92, 2.74, 2.88, 1.64, 1.95, 2.11, 2.04, 2.07 | 2.06 |

The cluster figures above predate this change.
