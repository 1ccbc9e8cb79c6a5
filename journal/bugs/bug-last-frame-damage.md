# Damage to two last frames lost a commit that the third log held

- **Found by** a model that tested leads on logs and disks. The documents stated it as a limit.
- **Symptom.** After a stop of all nodes, a bit was flipped in the last frame of two logs. The third was absent, or was damaged in an unrelated
  frame. The last acknowledged commit was gone, without a command.
- **Cause.** An invalid last frame looks like a torn write. The recovery then gave up on the absent log, and a damaged log reported no versions.
- **Fix.** The absent log is [awaited](bug-timeout-discards-absent-log.md). Each log, damaged or not, reports the last and the known committed
  version of all its valid frame headers. An unforced recovery ends below neither that committed version, nor the last version of a damaged log
  unless a continuous log or another group rules out its commit. A version that only the invalid last frames of undamaged logs name counts
  as a torn write.
- **Tests.** `RestartedLogs.TwoOldDisksDoNotOutvoteADamagedLog`, `RecoveryVersion.LaterVersionOfADamagedReplicaNeedsTheOperator` and
  `.InvalidLastFramesAreTornWritesButProveTheirCommittedVersion`.
- **Cost.** After a power loss, a damaged log that is ahead of the others or unreadable needs `recover --accept-data-loss`. That command does
  not read its later frames; the log is quarantined. Four new fields in the fence messages.
