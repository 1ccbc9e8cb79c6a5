# Clones, exports and imports

## Problem

A copy of one tenant must have one version while the tenant is written, must need no running backup, and must outlast the read window and recoveries.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who copies | The command, in steps that any distributor's node can serve | A second backup manager for one tenant needs a store for a clone, and a directory that all nodes share for an export. A session on a node ends with each recovery. |
| The format of an export | A backup whose window has one version | Its own format needs its own verification, encryption and import. |
| The lock | A count of changes, odd while locked | A flag needs request ids, or a delayed duplicate locks the tenant again. |
| A consistent import from FoundationDB | A chain of conflict checks, and a second pass | Locking the source leaves it locked if the command is killed. A second pass alone accepts a value that changes and returns. |
| `--prefix` | The keys keep it, unless `--strip-prefix` is given | An application that adds the prefix itself would find no key. |

## Wrong guesses

- Each conflict check began at the previous one's commit version. Two of the first 200 seeds found an import that lacked one commit: a later transaction of the check's
  own batch has that same version, and conflicts with neither check. The next check now begins one version earlier.
- The removal of a tenant cleared its rows only if it had a staging name. `RemoveTenant` now says so itself, which `delete --force` uses too.

## Measured

Single runs on `local start`'s default cluster, on 4 cores of a busy 32-core machine. The load was `bench --tenants 1 --rate 3000`, in the copied tenant.

| Command | Load | Tenant | Result | Peak memory of the command |
|---|---|---|---|---|
| `export` | No | 987 MB | 16.1 s | 41 MiB |
| `import` | No | 987 MB | 11.8 s | 119 MiB |
| `clone` | For its first 97 s | 987 MB | 101 s | 113 MiB |
| `export` | Yes | 330 MB | 6 to 9 s | |
| `clone` | Yes | 330 MB | 7 MB/s | |

An export under load reads several times faster than the clone, so the clone's commits limit it. The fair shares of the commit proxies are the likely cause; that was not confirmed.

## Not done

- The import has never run against FoundationDB itself, of which no build was available. The test's source is a second CirrusKV cluster behind the same C API.
- It reads no FoundationDB tenant, and a recovery of the source fails it.
- A repeated clone or export begins again, because the logs keep its mutations for only 60 s.
- A storage node charges a page at most `fetch_page_bytes` (256 KiB), so a step of 2 MiB uses more than its share of the transfer rate.

## Import from a real FoundationDB

A model ran 760d840a against one `fdbserver` 7.3.79 with Redwood. The source had 193,699 rows and 103 MB, with values of 0 to 100,000 bytes, keys of up to 9,997 bytes, the empty key,
and a queue of versionstamped keys. Its version had been advanced to 9 × 10^16.

| Source | Result |
|---|---|
| Idle; locked with `fdbcli` | Both imports had the source's row count and SHA-256. An item pushed afterwards came last in the queue. |
| One key rewritten with the same value five times a second | `source_modified`, and no tenant |
| The same, with a `--prefix` that excludes the key | Imported |
