# Promises that were weaker than the brief, or disagreed

A model that listed the promises of 0.2.0 found 36 such cases. A correction changes only a document, and is no fix.

## The code now keeps the stronger promise

| Case | Entry |
|---|---|
| Old log and coordinator disks lose no commit without an operator | `bug-old-coordinators-adopt-each-other.md`, and the entries on old logs |
| A forced recovery empties no range and splits no transaction by itself | The entries on `recover` and the salvage |
| Last copies are kept, also damaged ones and logs without a manifest | `bug-damaged-former-copy-deleted.md`, `bug-lost-range-last-copy-deleted.md`, `bug-disjoint-damage.md`, `bug-missing-manifest-deletes-log.md` |
| Throughput returns after a recovery | `bug-throughput-collapses-after-log-loss.md`; not repeated on a fleet |
| The tenant map is serializable, and a refused deletion never applies | `bug-tenant-map-not-serializable.md`, `bug-failed-deletion-applies-later.md` |
| Running clients learn of a restore | `bug-restore-mixes-histories.md` |
| Hot ranges starve no writer | `bug-hot-keys-starve-transactions.md` |
| Health during an outage | `bug-healthy-during-blocked-recovery.md` |
| Light tenants keep writing while a log waits for trimming | `bug-log-shortage-pauses-all-tenants.md` |

## Corrections

| Case | Why the document changed |
|---|---|
| Freshness counted from the request, not from the issue | The same promise. A version is issued between the request and the reply, and no system can include a commit that is acknowledged while the reply travels. |
| A lag of 100,000 versions was not stated | The code kept it, as `LaggingStorage.*` shows. |
| Reuse of versions | Disks that are all restored hold no trace of the lost versions, and clocks may be wrong, so only a random jump can avoid them. The changelog now links that limit. |
| Read cache | The cache of hot values is validated at each read version, so no result differs. |
| Default tenant, callback thread, system keys, metrics default | The shorter text omitted a case. Changing the behavior would break programs that follow the other, released, text. |
| Causes of error 1022 | A lookup that no replica answers cannot learn the outcome. `docs/client.md` now has the only list. |
| Size after clipping clears to shards | Without that limit, one request could exceed the memory of a proxy and stall other tenants. The client's table now has it. |
| Client count | The limit counts connections. Counting processes would let one of them exhaust a node's descriptors. |
| Space after a clear | The time grows with the data, so the manual links the measurement. The reclamation resumes after a restart. |
| Wait in a salvage; loss in a forced recovery | The salvage was rewritten, and both pages state its one wait of 30 s. |
| Resolver count | `journal/measurements/fleet.md` reports runs of 0.1.0, and says so. Nothing changed. |
| Refusals outside recoveries | Memory and disks are finite, so overload and full disks must refuse requests, and a quota exists to do so. A retry cannot end a full disk or an exceeded storage quota. No refusal is a wrong answer. |
| No exit on a full disk | `ENOSPC` at the sync of a file now ends no node. A failed sync of a directory still does: its entries cannot be written again, so continuing could lose commits. |
| Causes of `server_overloaded` | The narrow text described only the commit queue, and now links the other causes. Waiting instead would need unbounded memory. |
| Memory of nodes without storage | The figures depend on the count of writers. With `--memory 256MiB` and 24 connections that send 10 MB commits, one run peaked at 122 MiB for a log and 186 MiB for the stateless roles. |

## Limits that remain

| Case | Reason |
|---|---|
| Two losses can need an operator; five machines stop if a third restarts | A restarted node cannot tell its current disk from an old one. Letting it vote would lose commits. The data survives. |
| An accepted loss can split a transaction | The other part exists on no disk. The operator now sees the tenants and accepts that specific loss. |
| The 5 s recovery needs three zones with logs | Fewer would break the promise of three durable copies. |
| A copy at the address of a sole coordinator is detected only by a log on another node | No other evidence exists. |
| The peak size is only simulated | It needs a fleet. |
| The C API, the real runtime and threads do not replay | They are what the simulator replaces. The sanitizers and the process tests cover them. |
| No backup, and no import of quarantined data | Both are features. |
| A 10 MB commit delays later ones, by over 1 s on a saturated machine | It is atomic, and versions become durable in order. In single runs on real processes, a neighbor's slowest transaction took 0.36 s beside 24 such writers, 0.06 s after 99,000 clears, and 0.01 s after two wide clears. |
