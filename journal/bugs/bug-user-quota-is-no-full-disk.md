# An exhausted user quota ended storage nodes, and released no ballast

**Found by** a model that tested leads on logs and disks, and did not write the code. A shim emulated the quota; no kernel quota was tried.

**Symptom.** With `EDQUOT`, every storage node exited, and logs waited beside their whole ballast.

**Cause.** RocksDB 7.8 maps only `ENOSPC` to `NoSpace`. The ballast trusted `statvfs`, which ignores user quotas.

**Fix.** The engine recognizes the error by its message. `release_ballast` proves free space by allocating it. A node that cannot restore its
ballast reports no free bytes, so growth is refused and `status` says `low on space`.

**Tests.** `RocksDbErrors.ExceededQuotaIsAFullDisk`, `FullLogDisk.*/UserQuota`. Seeds have the fault.

**Cost.** A trial allocation after a failed write, if `statvfs` shows room.
