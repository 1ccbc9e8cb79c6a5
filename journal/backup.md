# Backup and restore

## Problem

An accidental clear could not be undone, no large tenant could be read at one version, and nothing could replace a lost cluster. `docs/design/backup.md` has the result.
The options below were compared on paper; only the chosen ones were built. [Copies of tenants](tenant-copies.md) have their own entry.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the job's progress lives | In each manifest, created only if its name is free | A system tenant needs a client inside a role, and is lost with the cluster. The store must fence a second cluster anyway. |
| Workers | Stateless tasks for each span of versions | Long-lived workers need their own positions, fencing and a minimum over them. |
| Two streams of a moving shard | Cut blocks where a team gains a range, and sort blocks by first version | A manifest for each change of owner cannot follow an evacuation. A merge needs a buffer for each team. |
| Holding the logs | The manager's heartbeat; the controller trims beyond its limits | A durable position costs a delta each second, and the cursor detects a gap anyway. |
| Time | Samples of read versions with the coordinators' median clock | Commit timestamps change the commit path. They can replace the samples once expiry needs them. |
| An invisible tenant | A reserved name and a rename | A flag would need a check in every lookup, and would occupy the final name. |
| Writing a restore | Ordinary transactions from the command | Ingestion is faster, but needs incomplete ranges in the streams, and ends the window of a running backup. |
| libcurl | Blocking calls on the threads that the directory had, in a layer that only `cirruskv` links | Its multi interface on the event loop would put TLS and SHA-256 of 8 MiB there. |
| The nodes' S3 key | `backup start` stores the command's in the register | Variables on every node need a restart for each new key, and fail on the one node that lacks them. The price is a secret on the nodes' disks, which hold the data anyway. |
| The endpoint | Always explicit | A default sends a mistyped test configuration, with its key, to Amazon. |
| Retries | One class above all stores, so the simulator runs it | Retries inside the S3 client would be invisible to seeds. |
| The unit of compression and encryption | The block | The object would make a restore of one tenant read all of them. |
| Nonces | The offset, under a key for each object | `Runtime`'s generator is not cryptographic, and a random nonce costs 12 bytes for each small block. |
| Continuing a restore | A marker in each transaction | A checkpoint cannot be atomic with concurrent transactions, and atomic operations must apply once. Slices of keys read all mutations once for each slice. A restore id that is derived from the request lets a paused command reopen a finished, empty tenant. |
| The version jump | A minimum in the register, and an ordinary lossless recovery | A jump within a generation would need its own record for the read window and the outcomes. |

## Wrong guesses

- The configuration seemed durable because it was in the metadata. `recover` resets that after the loss of all logs. A first fix committed the configuration that the
  distributor's node last saw, and failed once that node had restarted too. It is now in the register.
- A command allowed a store 10 s until it had read the identity. A new SeaweedFS answers a listing at once, but took 13 s for its first PUT. The long timeout now begins with the first answer.

## Measured

`benchmarks/measure_backup.py`: `tenant-mix` with 2 million keys in 4,000 tenants, three storage nodes, and a directory on the same disk. All nodes, the client and the command
shared 4 cores of a 32-core machine whose load average was about 100, so the latencies are mostly noise. The runs alternated, at 5,000 transactions/s for 20 s, between snapshot passes.

| Run | Server cores | Read p99, ms | Write p99, ms | Highest lag, s |
|---|---|---|---|---|
| No backup | 1.005, 0.982, 1.061 | 8.6, 6.1, 5.1 | 44.5, 20.2, 20.7 | |
| Backup | 0.943, 1.017, 0.993 | 7.1, 6.0, 6.8 | 79.9, 12.7, 14.3 | 1.19, 1.14, 1.18 |

The cost in CPU is below the spread of about 8% between runs. These runs cannot decide the goal for p99, and a snapshot pass under load is not measured.

A restore of all tenants wrote 701 MB from a store of 596 MB. With three storage nodes it took 12.1, 13.5 and 13.4 s, and with six 11.9, 13.3 and 12.7 s: 52 to 59 MB/s.
The command used 3.2 to 3.4 s of CPU and at most 140 MB, which would limit it to about 210 MB/s on any cluster. That misses the goal of a speed that grows with the nodes. `fdbrestore` was not measured.

| Tenant's rank | Its stored bytes | Read: pages | Mutations | Manifests and catalog |
|---|---|---|---|---|
| 0 | 77,583,413 | 58,956,111 | 2,021,651 | 69,300 |
| 10 | 7,079,532 | 5,482,417 | 210,547 | 69,300 |
| 100 | 779,081 | 603,839 | 57,976 | 69,300 |
| 2,000 | 46,301 | 44,491 | 41,613 | 69,300 |

The reads include the indexes, of which a restore reads about 1.5 KB for each second of the backup. They dominate for a small tenant.

## Not done

- One process writes a restore. Several commands could share one by its markers, each with a part of the tenants; a large tenant needs ingestion.
- Small objects are not merged, so a restore reads one manifest for each second since its pass began, twice.
- Retention does not know of a restore into another cluster, which then fails on a missing object.
- The `*.tmp` file of a writer that crashed is never deleted.
- Only SeaweedFS was tested, and no server has accepted a session token. Retention on S3 was checked once by a script, because it needs over a minute.

## On an idle machine

196a4ae4 ran `measure_backup.py --duration 8 --rate 25000` three times on a 32-core machine, with one pair in each run.

| | Without; with a backup |
|---|---|
| Server cores | 3.48, 2.94; 3.08, 2.74; 3.11, 2.89 |
| Read-only p99 (ms) | 3.8, 5.4; 6.2, 7.1; 3.9, 4.6 |
| Writing p99 (ms) | 10.0, 10.4; 10.0, 10.4; 8.0, 8.3 |

The run without a backup always came right after the load, so these pairs cannot give the cost in CPU. The writing p99 rose by 4%, and the read-only one by 14 to 41%, against a goal of 10%.
A restore of 720 MB took 6.4 to 7.1 s with three storage nodes, and 6.7 to 7.1 s with six: 101 to 112 MB/s, which does not grow with the nodes. The command used 3.2 to 3.4 s of CPU.
