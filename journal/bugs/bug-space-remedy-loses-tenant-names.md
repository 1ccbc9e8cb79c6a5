# The remedy for a damaged copy without space discarded the tenant names

- **Found by** a model that retested the [check for conversion space](bug-damaged-seed-without-space.md), which caused it.
- **Symptom.** The logs are lost, and only the damaged node knows the tenant map. After the restart that `recover` advised, all tenants were named `recovered-<id>` (5 of 5).
  The advised amount of space was also too low: the conversion of a 25 to 28 MiB copy failed with 1.05 and 1.3 times its size, and succeeded with twice its size.
- **Cause.** Only the scan measured the free space, and only a restart repeated the scan.
- **Fix.** A node that lacks the space measures it every 2 s, in a separate task because a pending salvage suspends the rebuild. After a failed conversion, it requires twice the size of the copy.
  If that much was already free, as under a user quota, the free space must grow by the size of the copy. `recover` advises twice the size, and no restart.
- **Tests.** `DamagedSeed.FreedSpaceIsDetected*`.
- **Cost.** One directory listing and the sizes of its files every 2 s on such a node.
- **Limits.** The measurement does not detect a raised user quota.
