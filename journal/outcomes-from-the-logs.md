# Outcome lookups while the bucket's team is down

A commit proxy writes its outcome records to one bucket, which one team stores. While that team was down, every commit that a recovery interrupted stayed
pending, also for tenants on healthy teams. The options were compared by reasoning.

| Option | Assessment |
|---|---|
| Write each outcome to the team of the transaction | Adds a row for each team and batch, which in a large cluster is one for each commit. |
| Write each record to two buckets | The planner would have to keep the two on different teams through every move, merge and evacuation. |
| The client picks a bucket on a healthy team | Misses a team that fails together with the proxy. |
| Read the records from the logs | Chosen. The logs retain the stream of a team that is down, and a healthy cluster does no extra work. |

The read version proxy does the scan, because every client already has a connection to one. It accepts the request that storage nodes accept, so no message was added.

An absence is final only if the team received all of the bucket's records in the commit's versions. The metadata does not say since when a team owns a shard. The
proxy therefore takes the owner at its metadata position, reads the stream up to that position, and refuses the lookup if a control entry names the bucket.

Any tenant can cause a scan. One runs at a time, followed by a pause of its own duration, so a flood costs a log at most half a further subscriber for each proxy.

`AbsentOutcomeTeam.*` failed in all four cases without the client's second lookup. With it, the commits finish within 1.5 s of simulated time.

**Limits.** A client of 0.3.0 still waits. So does a lookup whose bucket moved after the commit, or whose versions the team flushed before it failed.
