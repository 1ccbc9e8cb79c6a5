# Two old log disks outvoted an absent or empty one

- **Found by** a failing seed, after which the documents stated it as a limit. A model that tested logs and recovery showed it on real processes.
- **Symptom.** All nodes stopped, and two logs returned on old disks. Acknowledged commits were gone once the third log had been absent for
  30 s, or its node had run on an empty directory for 1 s.
- **Cause.** A majority of restarted logs sufficed after a timeout, although each of them may be old.
- **Fix.** A group without a continuous log waits for every replica, or for `recover --accept-data-loss`, which `status` names.
- **Tests.** `RestartedLogs.TwoOldDisksWaitForAnAbsentLog`, `.EmptyDiskIsNoVote` and `.OperatorEndsTheWaitAndCurrentDisksLoseNothing`. Every
  seed checks the rule at each log recruitment.
- **Cost.** A power loss that also destroys a log disk, or resets it to before its generation, needs the command.

These tests expected such a recovery without a command. They keep their faults and their checks of the data.

| Test | Now |
|---|---|
| The disaster `roll_back_two_zones` | Must wait for 40 s, and is then forced. The new `roll_back_all_logs` covers an unforced loss. |
| Random seeds, the history test, `RandomRegister` | An operator acts, but only after a disk fault together with restarts in three or more zones. |
| `RecoveryScenario.EmptyOrDamagedLogDiskLosesNothing` | The case of the empty disk must wait, and is then forced. |
| `RecoveryVersion.MajorityOfRestartedReplicasWaitsForALogThatMayReturn` | Replaced by `RestartedReplicasWaitForEveryDiskOrForTheOperator` |
