# The leases of restores

## Problem

Five bugs had one cause: the cluster knew a restore only by the names of its staging tenants, and by a timer in the distributor's memory. It did not know when the restore had begun to read,
which store it read, or in which incarnation it had written.

## Options

| Option | Why not |
|---|---|
| The incarnation in the command's fingerprint | It protects neither a clone, which has no fingerprint, nor a command that is running, nor an old command. Not built. |
| A salvage deletes all staging tenants | After old logs, a staging tenant may be a finished clone. Not built. |
| A new kind of metadata change for leases | Nodes of 0.4.0 stop at an unknown alternative. Not built. |
| A record on each staging tenant | None exists during the planning, and a renewal would rewrite every tenant of a cluster. Not built. |
| **A record on one more staging tenant, without rows** | Chosen. Nodes of 0.4.0 keep the field, and treat the tenant as part of the restore. |

The lease's name is not `\xff`, although no tenant could collide with that: `list_restores` of 0.4.0 would loop on it.

## Wrong guess

The refusal first had the code `tenant_not_found`. Seed 23 forced a recovery during a restore, and its checker rightly did not accept that code for a fault. It is now
`commit_unknown_result_fatal`, which the commits of such a restore may get anyway.
