# The status of one tenant, and audit events

## Problem

Each role reported only its 16 heaviest tenants, without latencies or conflicts. A slow tenant is often a light one. And no log said who had changed a tenant or the cluster.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which tenants are measured | Those that an administrator samples, for 2 s. The rate limiter names them in its replies to the usage reports. | A histogram for each tenant at each role costs every request and every report. A call to each role needs up to 1,000 connections from the command. |
| The latency of a read from memory | Counted as the lowest bucket, from the difference of two counters | A clock reading on the fastest path. |
| Where audit events go | The log of the node that handles the request, before and after it | Rows in the cluster cannot record `force-coordinators` or `recover`, which run while nothing commits. |

The sample has no past, and no latency that a client sees: the network, the read version and the retries are outside it. Clients would have to report those.
