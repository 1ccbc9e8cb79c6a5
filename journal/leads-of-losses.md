# Suspected losses that were examined

A model checked these leads of the testers of 0.5.0. The confirmed ones have a file in `bugs/`. A result is by reasoning unless it names a test.

| Lead | Result |
|---|---|
| `make_lease_context` combines an old read version with a newer view. | Refuted. The value would be too low, but a distributor proposes only to the sequencer of its own generation, whose logs are fenced before a newer view exists. |
| An unmarked copy inherits the backup's `store_id`, so `is_own_backup` is true. | It is, without effect. The flag only omits a random jump of the version, which keeps another history's feed positions from being accepted. The copy's logs have all restarted, so its first recovery has jumped by 2^40 to 2^41 versions, and clients refuse the skipped ones. |
| A missing or cut spill file, or its damaged first header, looks like a trim. | It does on that replica, but loses nothing: the reader tries the others, and a trimmed copy without a teammate keeps retrying the logs. `AbsentTeamInTheLogs.CatchesUpFromTheOnlyLogThatHasKeptItsSpillFiles` removes the files of two logs while the third is down. |
| A truncated object in a store that lists no sizes | The reads of the audit and of `backup verify` find it: `LongBackupChain.TheReadsFindATruncatedObjectInAStoreThatListsNoSizes`. |
| A plan removed the empty tenants. | No disk had them: the logs with the tenant map were lost, and they had no row. The plan lists each, under a loss that needs its id. |
| Transient read errors of the newest manifest shorten a restore. | `restore` fails on an unreadable newest manifest, and never falls back. A new manager that cannot read it in eight attempts continues from its predecessor, and lists the shorter window. That gives up the restore points of one manifest, but no commit, and waiting instead would stop the backup for a damaged object. It is unchanged. |
| A member that has not persisted its first version needs `recover`. | It is a wait, not a loss, and needs a power loss and a dead teammate before the team's first flush. Such a disk equals a wiped one, which must not count (`AbsentTeam.MemberWithoutItsCopyDoesNotEndTheWait`). It is unchanged. |
| `RestoreWithWitness` once lost a commit. | That was before 1496ccb9, which made the plan read "retired logs that start late": the case of this fixture. The earlier commit was not rebuilt, so this remains the probable cause. |
