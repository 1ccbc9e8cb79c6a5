# Audit against the dependencies

The simulator replaces Linux, and most tests never reach the failure paths of RocksDB or OpenSSL. So the code was read
against RocksDB's source at v7.8.3 and the bug fixes in its later release notes, and against FoundationDB's C API
reference. The Linux and OpenSSL 3 findings rest on their known contracts and on the tests below; their sources were not
opened.

## Mismatches

Each of the first six tests was seen to fail without its fix, or before it.

| Dependency | Assumption | Fact and consequence | Fix | Test |
|---|---|---|---|---|
| C API | `fdb_future_release_memory` frees the value. | It does so only once it has been called as often as the getters. A second thread on the same future read freed memory. | An atomic use count. | `tests/bindings/c/stress.c` |
| Linux | A failed read of a segment is damage. | `open` also fails with `EMFILE`. An intact log then excluded itself from recoveries, on any number of replicas at once. | `EMFILE` and `ENFILE` are `unavailable`. | `ReadAtTheDescriptorLimitDoesNotMarkTheLogDamaged` |
| Linux | Raising `RLIMIT_NOFILE` is enough. | Connections, even before authentication, could take every descriptor, and the next `open` on a write path ends the process. | The listener closes connections in the top quarter of the limit. | `test_descriptor_limit.py` |
| Linux | The data directory has mode 0700. | Only if the node creates it. In an existing one, every local user could read all rows. | Subdirectories have mode 0700. | `KeepsSubdirectoriesPrivateInAPublicDataDirectory` |
| RocksDB | A status other than an I/O error is damage. | After `ENOSPC`, `CompactFiles` returns `CompactionTooLarge`. The node then began to copy a checkpoint onto its full disk. | The compaction is skipped. | `CompactionThatLacksSpaceIsNotReportedAsDamage` |
| OpenSSL | `SSL_want_read` means that input is missing. | It is also true after a fatal error in a handshake read. Such a handshake hung until its timeout and reported silence. | `SSL_get_error` alone decides. | `AlertThatDoesNotConcernTheCredentialIsRetryable` |
| OpenSSL | Every alert rejects the credential. | `internal_error` and `bad_record_mac` do not. They became the permanent `permission_denied`, and in an outcome lookup `commit_unknown_result`. | Only certificate alerts are permanent. | The same |
| RocksDB | After a failed compaction, the next ingestion fails. | `ENOSPC` is a soft error, and the error count is cumulative. One such error lifted the limit of 32 level-0 files until a restart. | Only errors since the last ingestion end the wait. | None |
| Linux | An existing data directory is durable. | Its entry is durable only after a sync of the parent, which `mkdir` does not do. | The node syncs the parent if it can read it. | None |
| RocksDB | Its rate limiter serves every waiting writer. | In 7.8.3 the second of two writers can wait for a wake-up that never comes (fixed in 8.7), and the refill follows the wall clock. A compaction, and each batch behind it, could hang. Found by reading; not reproduced. | `WritePacer` replaces it. | `WritePacer.SpacesWritesByTheCurrentRateAndBoundsTheBurstAfterAPause` |
| Linux | `EIO` on a read is transient, like the failed write that a restart clears. | An unreadable sector stays unreadable. The node ended at each read of it, and its copy was never rebuilt. | It is reported as damage. | `UnreadableSectorIsDamageButAnotherReadErrorIsNot` |

The reading missed the `SSL_want_read` defect, and had judged that line correct. The test for the alerts exposed it.

## Defaults

| Default | Risk | Change |
|---|---|---|
| The retry loops, those of the bindings included, retried `commit_unknown_result`. | A second application after an outage longer than the outcome retention. | An expired outcome is `commit_unknown_result_fatal`, which no loop retries (`ShortRetention.OnErrorDoesNotRetryAForgottenCommit`). |
| `fully replicated` counted every member that had a copy. | It was true with a member 130 s behind the trimmed logs, a hung disk, or two members in one zone. An operator could then wipe a node too many. | Only current copies in distinct zones count (`Operations.MemberThatCannotFollowTheLogsIsNoReplica`). |
| The steps after an accepted data loss said to wipe every node that was down. | One of them could hold a team's last copy. | They wait for a replica of every team. |
| Storage had one manifest, and deleted all that it did not name. | One flipped bit deleted an intact copy before a replacement existed. | The manifest is stored twice. |
| Two workloads of `cirruskv bench` cleared the tenant named by `--dataset`. | They erased an application's tenant of that name. | Their tenant names have a prefix. |

These stay, with the reason:

| Default | Reason |
|---|---|
| No tenant has a quota. | No value suits every application. Queues are served fairly without one, but one tenant can fill a team's disks. |
| No TLS on loopback, so every local user has full access. | It is for development. Any other address needs a credential or `--insecure`, and the packaged service always has a credential. |
| The zone is the host name, which differs between containers on one machine. | A process cannot see its physical machine; the operator passes `--zone`. |
| `tls_verify_peers` is ignored. | The client always requires a node certificate of the cluster's authority. |
| Credentials last a year. | Expiry stops service and loses nothing, and an alert fires 30 days earlier. |

## Checked and harmless

| Suspicion | Finding |
|---|---|
| An ingestion is not durable on return. | RocksDB syncs the link, then the directory, then one MANIFEST record. The version marker is in the same file as the rows. |
| The error that 7.8 drops at a file boundary loses data in compactions, as the notes of 8.7 say. | In 7.8.3 a compaction's merging iterator gets no range tombstone iterators, so it never takes that path. Scans do, and `checked_scan.cpp` covers them. |
| The level-0 misordering and the ingestion race that 7.10 fixed. | They need memtable entries, or `CompactRange` with `change_level`. The engine uses neither. |
| `CompactFiles` races with background compactions. | It expands its inputs and checks running compactions under the mutex, and returns `Aborted`. |
| An unreadable range tombstone block is ignored. | It fails the opening of the table. |
| Adjacent clears that become one range tombstone hide another row. | The run is checked against the database, and one thread writes. |
| Truncating a MANIFEST that is damaged in the middle gives wrong rows. | It gives an earlier state with its own version marker, which is the case of an old disk. |
| RocksDB's write stalls block a batch. | They apply to memtable writes only; `CompactionControl` does the throttling. |
| A file system lacks `O_DIRECT`, `RWF_DSYNC` or `RWF_NOWAIT`. | Each refusal falls back: to a buffered write with `fdatasync`, or to a read on a disk thread. So does a short direct write. |
| A failed `fdatasync` is retried. | It ends the process. |
| Edge-triggered epoll loses an event after a short read, or at the descriptor limit in `accept`. | New input and a hang-up are each an edge; `accept` retries on a timer. |
| A TLS write is partial, or the stream is cut without `close_notify`. | The BIO takes every byte. A cut frame is never dispatched, and pending calls get an unknown outcome. |
| The system's authorities are trusted, or a session is resumed without verification. | Neither is enabled. |
| Callbacks, cancellation and destruction of futures. | A callback runs once, on the network thread or in `set_callback`, and may destroy its future. |

## Known and unfixed

- An ingestion reads blocks while it holds RocksDB's mutex. A read on the event loop that needs the mutex then waits for
  the disk. This costs latency only, and was not measured.
- Each opening leaves one more empty write-ahead log file in the engine's directory.

## Fixed later

| Finding | Fix | Test |
|---|---|---|
| In 7.8.3 a compaction installs the options with which it began, which undoes `SetOptions`. The column family keeps the new ones, and the next ingestion installs them. But our own next batch reset the trigger that a large clear had lowered, so the clear could free nothing. | The trigger stays at 1 until the space is reclaimed. | `LargeClearFreesItsSpaceIfABatchOvertakesItsCompaction` |
| With both storage manifests unreadable, start-up deleted the engine. | It is verified and adopted, or quarantined. | `LastCopySurvivesDamageToBothManifestFiles` |
| The row index used an unseeded XXH3, so a tenant could choose colliding keys. | A random seed for each replica. | `KeysThatCollideUnderOneSeedSpreadUnderAnother` |
