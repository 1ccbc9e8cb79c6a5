# Audit against the dependencies

The simulator replaces Linux, and most tests never reach the failure paths of RocksDB or OpenSSL. So the code was read
against RocksDB's source at v7.8.3 and the bug fixes in its later release notes, and against FoundationDB's C API
reference. The first Linux and OpenSSL findings rested on remembered contracts. A [second reading](#linux-and-openssl-against-their-sources)
used their documentation and source.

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

## Linux and OpenSSL against their sources

The sources were OpenSSL at `openssl-3.0.21` (`ssl/` and `crypto/x509/`; the installed library is 3.0.22), man-pages 6.03, and
Linux's `fs/iomap/direct-io.c` at 001397f5. More [kernel source](#linux-against-the-kernel-source) was read later. The code was `src/runtime/real/`, `src/rpc/tls/`
and every caller that syncs, at 14e2e08. All four mismatches were found by reading.

| Dependency | Assumption | Fact and consequence | Fix |
|---|---|---|---|
| OpenSSL | `SSL_read_ex` returns after a bounded amount of input. | `SSL_MODE_AUTO_RETRY` is on by default, so it reads on past messages without plaintext. Empty records and warnings are limited to 32 and 5, but key updates are not. The BIO refilled itself from the socket, so any peer with a credential could stop the event loop. | A connection reads one full buffer in each turn (6784e44). |
| Linux | A restart clears `ENOSPC`. | Storage rewrote its manifests before it deleted a partial checkpoint. A node whose disk that checkpoint had filled would exit at every start. | An unchanged manifest is not rewritten, and a copy that finds no space is deleted (e3ff635). |
| Linux | `epoll_ctl` cannot fail. | It gives `ENOSPC` at `max_user_watches`, and `ENOMEM`. One connection aborted the server, or the application of the C library. | That connection fails (6784e44). |
| Linux | A new data directory has mode 0700. | With a trailing slash it was created as its own parent, with 0755. | 6784e44 |

| Question | Source | Finding |
|---|---|---|
| Is each new, renamed or removed entry synced? | fsync(2): syncing a file does not sync its entry | Yes: checked files, segments, log directories and received checkpoints. Readers of checked files and segments sync again, in case the writer crashed first. |
| Does `fdatasync` cover a new file size? | fsync(2) | Yes. Segments are filled with zeros, not by `fallocate`, so an append converts no unwritten extent. Only the ballast file, which has no content, uses `posix_fallocate`. |
| Is a direct write with `RWF_DSYNC` durable, also a short one? | `iomap_dio_complete`, `iomap_dio_can_use_fua` | Yes. It uses FUA only for mapped blocks with clean metadata, and otherwise syncs whatever count it returns. It covers only its own range, which is all that `write_durably` promises. |
| Can a lagging reader get stale pages of the segment that is being written directly? | open(2) advises against the mix. `iomap_dio_complete` invalidates the range again after the write, but calls that incomplete support. | A test program raced cached reads with 35,900 direct writes on ext4: 0 of 6,325,158 reads were stale. A stale page fails its checksum, so it would cost that log replica and give no wrong data. |
| May a write be repeated after `ENOSPC`? | write(2), fsync(2) | Yes, because each attempt writes all its bytes again. A failed `fdatasync` or directory sync is never reported as a full disk. |
| Direct I/O beside `fork` | open(2) | A server never forks. |
| Short writes and `EINTR` | write(2), fsync(2) | Reads and writes loop. An interrupted sync counts as failed, but the server installs no signal handler. |
| `RWF_NOWAIT` returns 0 before the end of a file | readv(2), for Linux 5.9 and 5.10 | It is treated as an uncached page. |
| Errors of `accept4` | accept(2): pending network errors must be retried | Every error is retried, at the next edge or after 100 ms. |
| A short read as proof of an empty socket | epoll(7) | It is valid for stream sockets. A hang-up has a flag of its own. |
| A socket that connects to itself | | It receives its own request, which is a malformed reply and closes it. |
| The error queue | `SSL_get_error` reports any queued error first | It is cleared before each handshake step and read. A write does not call `SSL_get_error`. |
| Partial writes, and a key update during one | `ssl3_write_bytes`, `SSL_key_update` | The BIO takes every byte, so no write is ever pending. |
| `SSL_pending` | `ssl3_pending` | It is exact without read-ahead, which is off. |
| Which alerts reject a certificate? | `x509table` | The list has every alert that a failed verification sends, except `internal_error` and one for an application's callback. |
| Which certificates become authorities? | `check_ca` | Only those with `CA:TRUE`. The client also requires the node scope of a server. |
| Sessions and shutdown | | No ticket is issued and the cache is off. No `close_notify` is sent, because frames carry their size. |
| Cleanup at exit beside the network thread | OPENSSL_init_crypto(3) | The C API requires `fdb_stop_network` before the exit, and a server exits with `_Exit`. |

## Linux against the kernel source

The files come from different kernel versions, and only ext4 was read. No assumption of the code was contradicted.

| Question | Source | Finding |
|---|---|---|
| Does a directory sync cover creations, renames and removals? | `ext4_fsync_journal` | Yes. It forces a full journal commit, also with fast commits enabled. |
| Short writes and `ENOSPC` | `generic_perform_write` | A write that fails after some pages returns their count, and only the next call returns the error. The loop makes that call. |
| `EINTR` in a buffered read or write | `generic_perform_write`, `filemap_get_pages` | Only for a fatal signal, so `SIGSTOP` and `SIGCONT` cause none. |
| A direct write that the kernel silently buffers | `ext4_dio_write_iter` at 012924f0 | That path ends in `generic_write_sync`, so `RWF_DSYNC` still holds. |
| Can `ENOSPC` from such a write be a failed sync? | The same | Yes, and the caller cannot tell. The retry is safe only because it writes every byte again. |
| Does `RWF_NOWAIT` wait for the disk? | `filemap_get_pages`, `kiocb_set_rw_flags` | An uncached page gives `EAGAIN`, and a file system without support `EOPNOTSUPP`; both go to a disk thread. Kernels that do not set `IOCB_NOIO` first submit the readahead on the event loop. |
| Does closing connections with high descriptor numbers reserve descriptors? | `__alloc_fd` at 00af4b88 | Yes. The lowest free number is allocated, and the limit applies to the number. |
| `EMFILE` in `accept4` | `__sys_accept4_file`, as quoted in patches | The descriptor is allocated first, so the connection stays queued. The retry timer is therefore needed. |
| Does the sync after a restart report an earlier writeback error? | `lib/errseq.c` at 04768f96 | No. Checked files, batches and checkpoints are discarded after a failed sync, and direct log writes leave no cached page. A log on a file system without `O_DIRECT` could take a cached frame for durable; this was not tested. |

## RocksDB with real threads

The simulator runs each compaction to completion, so it cannot show a race inside RocksDB. A separate program, which is not in the repository,
drove the production engine on a tmpfs with batch sizes of 4 to 64 KiB. It had one writer with narrow and wide clears, two readers with gets,
scans, size estimates and split keys, and a thread that verified, took checkpoints and opened them. It also reopened the engine, and delayed
syncs and wake-ups at random. Each read had to equal the model at some batch between its start and its end. A run took 3 to 10 s.

| Engine | Version marker in each batch | Runs | Failed assertions | Torn reads |
|---|---|---|---|---|
| 8874421 | No | 42 | 5 | 3 |
| 8874421 | Yes, as in a server | 350 | 0 | 3 |
| bf0f7aa, with delayed wake-ups | Yes | 300, with 378,126 batches and 15,342 checkpoints | 0 | 48 in 2.6 million |
| c022134, with delayed wake-ups | No | 300, with 123,577 batches and 6,597 checkpoints | 0 | 10 in 1.1 million |

The assertion is that of [sequence number 0](rocksdb-write-path.md), which b54698c fixed.

**A torn read** sees the range tombstones of the batch that is being ingested, but not its rows. A compaction that shares the ingestion's MANIFEST
write can publish the new file before the ingesting thread advances the last sequence number. Rows are filtered by that number, whereas
`BlockBasedTable::NewRangeTombstoneIterator` filters only by an explicit snapshot. The first guess, another dropped error in a `memory_only` scan,
was wrong: the failing scans were blocking ones.

| Option | Failures in 18 runs of three failing seeds | Cost, by reading |
|---|---|---|
| No snapshot | 9 | |
| A snapshot for each read | 0 | RocksDB's mutex twice for each read on the event loop |
| One snapshot, renewed after each ingestion | 0 | A compaction beside the older snapshot keeps cleared rows in the last level. |

The engine takes no snapshot, and its contract states the limit. By reading, no client can see it. For one key, the only result that is neither
the old nor the new value is the absence of a key that the batch clears and sets again. `RowTable` holds that key until the read ends, and prefers it.

| Suspicion | Finding |
|---|---|
| A checkpoint names a MANIFEST that does not exist (fixed in 9.6). | That needs a failed change of the MANIFEST. With a new MANIFEST every 16 KiB, none of 4,930 checkpoints failed. |
| Other damage than that to the properties block fails an assertion. | Each of the 22,208 bits of one compacted table, the MANIFEST, `CURRENT` and `IDENTITY` was flipped in turn. 20,117 gave `data_corrupt` and the others a written state. |

## Known and unfixed

- A node whose clock is past a credential's expiry, or over 24 hours behind its issue, rejects it with a certificate alert, which
  a client treats as permanent.
- An ingestion reads blocks while it holds RocksDB's mutex. A read on the event loop that needs the mutex then waits for
  the disk. This costs latency only, and was not measured.
- Each opening leaves one more empty write-ahead log file in the engine's directory.

## Fixed later

| Finding | Fix | Test |
|---|---|---|
| In 7.8.3 a compaction installs the options with which it began, which undoes `SetOptions`. The column family keeps the new ones, and the next ingestion installs them. But our own next batch reset the trigger that a large clear had lowered, so the clear could free nothing. | The trigger stays at 1 until the space is reclaimed. | `LargeClearFreesItsSpaceIfABatchOvertakesItsCompaction` |
| With both storage manifests unreadable, start-up deleted the engine. | It is verified and adopted, or quarantined. | `LastCopySurvivesDamageToBothManifestFiles` |
| `EIO` on one identity file or storage manifest stopped the node, although the second copy was readable. | The intact copy replaces it. Without one the node still stops and keeps its files, because the error may be transient. | `OneUnreadableCopyIsRepairedAndTwoStopTheNode`, `OneUnreadableManifestFileIsRepaired` |
| The row index used an unseeded XXH3, so a tenant could choose colliding keys. | A random seed for each replica. | `KeysThatCollideUnderOneSeedSpreadUnderAnother` |
