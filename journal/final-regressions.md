# Earlier bugs, seeded bugs and compatibility of 0.4.0

The tester was a model that had written none of the tested code; it wrote the two fixes below. Everything ran on one shared machine with 32 cores and a load average of 40 to 190,
so the rates below are only indicative.

## Bugs found

| Bug | Found by | State |
|---|---|---|
| A new client committed in a restored history if a later one had reused its former coordinators' addresses. 0.3.0 refused that history, so a promise had become weaker. | The same script on both releases | [Fixed](fencing.md#reused-addresses) in 058a7c4b. A second model read the fix, but a seed found that it could [refuse a client for good](bugs/bug-coordinator-change-looks-like-another-history.md), until f2d509fe. |
| `status` and `configure` of a00dbdc9 rewrote a cluster file with the coordinators of a restored history. | The same script | Fixed in 0f7f0fee |
| A value of 0.3.0 that has at least 20 bytes and begins with the 12-byte deadline marker loses its first 20 bytes in the upgrade. | The script of an [earlier marker](bugs/bug-upgrade-alters-marker-values.md), with the new one | **Not fixed.** The marker was drawn at random after that release. The [design](../docs/design/encoding.md) states the limit. |

Apart from the first bug, `docs/guarantees.md` has no weaker promise than at cebbc8d4. Its limit for an isolated old majority was a known issue of 0.3.0, and `tenant delete --force` is new.

## Compatibility

Three nodes with logs and six storage nodes of 512 MiB ran the old program. Each of 16 tenants had one writer with a deterministic sequence of sets of up to 100 kB, clears, range
clears and atomic operations; 70% of the transactions also compared a range with a model. The steps:

1. Kill all nodes with `SIGKILL` under load, and start the new program.
2. Compare the rows of each killed writer with its model and its acknowledgments, and continue it with the new library.
3. Kill all nodes again before any copy is converted, and wait for the conversion under load.
4. Compare all rows, kill all nodes, compare them again, and run `verify`.

With 0.3.0, half of the writers kept running through all steps on its `libfdb_c.so`, which also made the last comparison. Every row was right, and no copy or log was damaged or quarantined.

| Old program | New program | Commits before the kill | RocksDB tables | Commits in all |
|---|---|---|---|---|
| 690f78b | f7df38b6 | 13,522 | 893 MiB | 21,905 |
| cebbc8d4 | f7df38b6 | 12,618 | 747 MiB | 20,046 |
| cebbc8d4, with TLS | f7df38b6 | 12,514 | 777 MiB | 20,411 |
| 690f78b | 7361bd42 | 14,412 | 1,054 MiB | 22,191 |
| cebbc8d4 | 7361bd42 | 14,681 | 827 MiB | 23,082 |
| cebbc8d4, with TLS | 7361bd42 | 14,093 | 830 MiB | 19,243 |

## The reproducers of earlier bugs

Of 190 scripts, 161 passed unchanged at f7df38b6, 21 passed after the steps below, 5 fail, and 3 gave no verdict. At 7361bd42, the last change of the product, all but those three ran
again with these steps: **182 pass, and the same 5 fail.** The script of the two fixed bugs above passes too.

| Scripts | Cause | Result |
|---|---|---|
| `recover_drops_new_commits`, `diverged_copy_deleted`, `damaged_last_copy_deleted`, `lost_range_last_copy_deleted`, `recover_keeps_half_transaction`, `recover_restores_deleted_tenant`, `late_mount_destroys_data`, `drain_approves_last_copy`, `drain_approves_stranded_copy`, `verify_reads_cache`, `disjoint_damage`, `rebuild_restarts_from_zero` | They look for RocksDB's tables. | They pass with `*.table`, and with damage to both manifests. |
| `batch_read_error`, `read_error_makes_estimate_scan`, `manifest_sync_failure`, `manifest_bit_flip` | They inject a fault into RocksDB's files. | They pass with the fault in the native files. |
| `emptied_tenant_stays_over_quota` | The tables, and a probe that overwrites a row, which is permitted now | It passes with inserts. |
| `returning_node_stops_writes` | Its set-up waits for a disk use below 700 MiB. | It passes without that wait, on a disk of the same size that was 57% full. |
| `late_node_after_restore`, `late_node_blocks_recovery` | They rely on an inferred restore. | They pass with `mark-restored`, and without a loss id. |
| `wrong_clock_denies_outcome` | `faketime` was missing. | It passes. |
| `light_neighbor_throttles_writer` | A writer must keep 80% of its rate beside a light tenant. Not diagnosed; no run had an idle machine. | **It fails** in 9 of 10 runs at 7361bd42, with 56-81% (median 73%) at loads of 43-103. Five runs at f7df38b6 had 43, 71, 72, 74 and 108%, and one of 0.3.0 had 10%. |
| `old_coordinators`, `documented_errors_are_missing`, `failed_read_does_not_fail_transaction`, `watch_misses_reverted_change` | The first stays unavailable, and the others expect a stricter client. | **They fail,** without a loss. |
| `resolvers_livelock_*` (two), `log_loss_reconnects_tls_clients` | They need an idle machine. The last does not finish its set-up with 0.3.0 either. | **Not tested** |

Seven scripts that passed had found no RocksDB file to count or to fail, so they ran again with the native files, and passed: `recover_empties_range`, `drained_reboot_lowers_copies`,
`move_trusts_stale_confirmation`, `forced_recovery_deletes_data`, `cancelled_rebuild_leaves_spare_unusable`, `split_points` and `read_outage_hang`.

## Seeded bugs

At f7df38b6, **473 of 483 were caught.** No survivor showed a bug in the product. Most had gained a second defense, so that their test no longer reached the seeded rule.
Each now fails the test below, which passes without it (228e6aa8, 3f273147).

| Survivor | Cause | Test |
|---|---|---|
| `reads_precede_the_salvage` | No read of its test depended on the proxy's refusal. | New: `PendingSalvageGivesNoReadVersion` |
| `recovery_ignores_metadata_positions` | A commit witness showed the old log too. | New: `MetadataOfAnIdleNodeShowsThatTheLogIsOld` |
| `reinstated_generation_omits_its_tail` | A commit witness left no tail. | `StaggeredRestoreOfATail.*` runs with and without one, and asserts the tail. |
| `recruitment_trusts_retirement_in_register` | One running log no longer decides without a witness. | New: `FullRestoredDiskWithWitness.*` |
| `deferred_blind_write_conflicts` | The resolvers permit the resend too, unless the proxy holds no reply. | New: `StarvationWithoutHeldReplies.*` |
| `salvage_timeout_includes_the_continuation` | No source stayed down after the timeout. | New: `SlowContinuation.*` |
| `recovering_controller_confirms_ended_view` | Its test depends on the timing. | `RecoveringControllerWithholdsItsViewFromRestoredNodes` |
| `failed_holder_keeps_priority` | Not diagnosed | `FailedHolderDoesNotOvertakeAnOlderRequest` |
| `diverged_log_is_deleted` | No seed failed in 2,000 CPU-seconds, about 1,000 seeds, when the run was stopped. Returning log nodes are probably fenced now. **So seeds rarely or never check this rule.** | `ForcedRecoveryQuarantinesTheRestoredLogs` |
| `first-read-validates-begin-key` | The mutation had become a dangling view. | The same test, with a corrected mutation |

At 9de1b58c, the 172 mutations that were new or changed, or that name a test and whose source file had changed, ran again. So did the 82 such mutations between
that commit and 7361bd42. All were caught. The whole set of 492 has not run on the last commit.

## Tests that shrank or vanished since cebbc8d4

This adds to the [earlier review](review-of-0.4.0.md#replaced-tests).

| Tests | Verdict |
|---|---|
| `SupersededMajorityDoesNotContradict*`, `ReplacedMinorityDoesNotContradict*` | **They had no replacement,** because their rule had been deleted. 058a7c4b restores both, through a whole client. |
| `old_node_view_test.cpp` | It needs a node of 0.2.0, which is refused. `RunningClientLearnsOfAnAcceptedLoss` checks the remaining path. |
| `storage_fails_during_salvage.py`, `isolated_node_accepts_revoked_credential.py` | They were expected to fail. Both pass unchanged at f7df38b6, and `SalvageWaitsIfTheNewestCopiesFail*` and `test_revocation_lease.py` require that. |
| `disaster_scenario.cpp` | Every check remains, and the oracle adds some. The operator now runs `recover` only when it is needed, and each of up to three restarts is drawn, so short procedures get fewer. |
| `stale_state.toml`, `single_history.toml`, `credentials.toml` | The removed entries mutate rules for inferred restores or for nodes of 0.2.0, which are deleted. |
| The placement counts | As strict: 1,000 idle nodes must get one of each role, and each role of the configured fleet its own node. |
| The renamed `LossForecast*`, `RecoveryVersion.EndsAtTheLowest*`, `ResumedLogMachine.WithoutAWitness*`, `test_refusal_is_final*` | They follow intended changes, and keep at least the same commits. |
| The edits of a00dbdc9 and 2854213c | As strict |
| `test_malformed_frame_closes_only_its_connection` (487217bd) | It waits for the same log event, whose time was never promised. The checks of the connection and of the generation are unchanged. |
| The tests of 0996ec63 and f8031ee3 | They only add cases, and pin the samples of new fields. The samples of released versions are unchanged. |
| The seeds' checks in 8aaae948 and 92765b1b | The first runs the same check later, and adds a deadline. The second exempts only a team whose removal has committed, as after an ordinary removal. |
| `FairSemaphore.*` (3e83dbbc) | As strict: two exact orders follow the new policy, and three new tests bound the waits and a flood's share. |
| The scenarios of 47a7248d | Wider, and the oracle also counts former copies. **More lenient in one point:** the simulated operator now gives up the logs for which a copy waits, so a wrong wait fails a seed only if the oracle finds an avoidable loss. |
| `DamagedLastFormerCopy.SeedsNoTeam` (1c5aafb8), `OneCoordinatorOfALaterIncarnation*` (1b090f00) | The first still forbids a seed from the damaged copy, and lists only its readable rows. The second was expected to fail, and must now pass in every round. |
