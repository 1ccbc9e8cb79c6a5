# Backup and restore

## Problem

An accidental clear could not be undone, and no large tenant could be read at one version. `docs/design/backup.md` has the result.
The options below were compared on paper; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the job's state lives | In each manifest, created only if its name is free | A system tenant needs a client inside a role, and is lost with the cluster. The store must fence a second cluster anyway. |
| Workers | Stateless tasks for each span of versions | Long-lived workers need their own positions, fencing and a minimum over them. |
| Two streams of a moving shard | Cut blocks where a team gains a range, and sort blocks by first version | A manifest for each change of owner cannot follow an evacuation. A merge needs a buffer for each team. |
| Holding the logs | The manager's heartbeat; the controller trims beyond its limits | A durable position costs a delta each second, and the cursor detects a gap anyway. |
| Time | Samples of read versions with the coordinators' median clock | Commit timestamps change the commit path. They can replace the samples once expiry needs them. |
| An invisible tenant | A reserved name and a rename | A flag would need a check in every lookup, and would occupy the final name. |
| Writing a restore | Ordinary transactions from the command | Ingestion is faster, but needs incomplete ranges in the streams, and ends the window of a running backup. |

## Wrong guess

The configuration seemed durable because it is in the metadata. The scenario that loses all logs showed that `recover` resets the
metadata, which stopped the backup without a message. The distributor now commits the configuration that its node last saw.
That fails if this node has restarted too; the register would be the better home.

## Not done

- Restore of all tenants. `restore_tenants` has an untested path for it, which the command line does not reach. It needs a version
  jump: `ClusterConfiguration::min_version`, set by a `ConfigureRequest` that refuses values near overflow; a recovery while the generation
  starts at or below it; and `draw_start_version` from the maximum of it and the recovery version. Code that infers a loss from the size of
  a jump (`kUnprovenJump` in `metadata.cpp`) must change first. Until then, `restore` refuses a cluster whose version is below the restored one.
- Neither the cost to the main job nor the speed or the memory of a restore has been measured. One process writes a restore.
- Small objects are not merged, so a restore reads one manifest for each second since its pass began, twice.
- A repeated restore starts again, and one error of the store fails it.
- Retention does not know of a restore into another cluster, which then fails on a missing object.
- The `*.tmp` file of a writer that crashed is never deleted.
- The messages and stored structures of backups have no golden bytes, and no seeded bug checks the scenarios.
- No alert rule uses the metrics. `status` omits the role `backup`, and its tenant count includes staging tenants.
