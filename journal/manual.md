# The manual

## Problem

The pages in `docs/` had 39,000 words (`wc -w`), against a goal of 25,000. Four pages each had a part of the deployment steps, and the pages for operators
explained mechanisms, such as the order of TLS handshakes, between their commands.

## Decision

Each page begins with its task, and keeps the commands, the limits and the errors that need an action. The result had 24,600 words at 684fc0e5.

| Text | Where it went |
|---|---|
| Mechanisms of security, quotas, queues, encodings, workloads and the simulator | Six new pages of `docs/design/`, with 7,600 words |
| The history test and the fixtures | A `README.md` beside each, with 900 words in all |
| Single runs of features, the comparison with FoundationDB, and the runs of seeded bugs | `measurements/features.md` and `measurements/simulator.md`. `docs/performance.md` summarizes the first. |
| Tables that repeated `--help` or the `# HELP` lines of metrics, and repeated steps | Deleted |

So most of the reduction is text that moved to where its reader looks for it. The total of all documents fell far less.

The guarantees stay at 4,000 words. Moving their tests to another page would shorten them, but a promise is easier to check beside its tests.

## Checks

A model ran the commands for a secured cluster, a backup and restore, and the replacement of a running and of a killed node, with TLS on loopback. It did not run the steps
that need `apt` or systemd.

## Trial by a new user

The tester was a model that had not seen the project. It read only `README.md`, `CHANGELOG.md`, `docs/*.md` and `--help`, and ran real processes with TLS on loopback, at about 058a7c4b.
It unpacked the client archive, and did not run the steps that need `apt`, systemd or separate machines. The same model then made the fixes below.

**The manual alone sufficed to set up a secured cluster, restore a tenant and replace a machine.** But skipping one step of the replacement left the operator unable to connect; see the first finding.

| Task | Result with the manual alone |
|---|---|
| A secured cluster of 3, then 9 nodes in three availability zones; tenants, credentials and quotas | Worked |
| Python with bindings 7 and 8; expiry and queues | Worked as printed |
| Go | The first build failed: `<include>` and `<lib>` were undefined, and are `include/cirruskv` and `lib/cirruskv`. |
| A change feed | The example failed until the tester had derived its `feed create` command. |
| Backup to a directory, and encrypted to SeaweedFS; a restore to a moment before a range clear, under both names | Worked |
| Replacing two running machines and a dead one | Worked |
| Revoking a tenant credential; rotating and revoking the node credential | Worked |
| Two of three coordinators' disks deleted, with new nodes at the old and then at new addresses | Worked, with `force-coordinators`, and kept the tester's rows. In the second case, step 2 could not be met, and a drain of the lost nodes did not return within 90 s. |
| An upgrade of four nodes from 0.3.0, beside a client of 0.3.0 | Worked; 1,028 of 1,028 increments applied |
| Cluster, credential and key files with CRLF or a byte order mark | Accepted. A PEM file with only CR line ends, and a cluster file in UTF-16 from `iconv`, are refused. |

| Finding | Change |
|---|---|
| No ordinary command wrote the operator's cluster file. Once the first three machines were replaced, `status` reported an unavailable cluster and mentioned `force-coordinators`. The manual had the step, but the cluster also changes coordinators without a drain. | Commands write new coordinators, as the library does. They do not record the incarnation, because they must reach a restored cluster. `status` and `drain` follow a view only while the cluster is available, because another may be superseded. |
| A misspelled subcommand or required option was reported as missing, and other unknown arguments in reverse order. | The first unknown argument is named. |
| Bad durations and sizes gave messages such as `Value 1h30 could not be converted to INT`. `maintenance --duration` refused the unit that `tenant status --duration` requires. | The messages name the expected form, and `maintenance` takes both. `--timeout` still takes only seconds. |
| `the credential may not send message 540bd36a` | It names both scopes. |
| `tenant delete` did not mention `--force`. | It does. |
| `May fail 0 zones, but no availability zone`, also without any availability zone | `no zone`; availability zones appear only if a node has one. |
| `backup status` had no error for over 15 s after a pause of the store. | The manager reports 6 s without a manifest. |
| A manager that could not read the store reported no lag, and `Restorable: nothing yet`. | It reports its own age as a lower bound, and the windows as unknown. A move thus restarts the timer of `BackupLagging`. The exact lag would need a periodic write to the register. |
| The Go and feed steps; `--availability-zone` in the first cluster; the exit status of `status`; steps 2 and 5 of disaster recovery | The pages say them. |

These remain, and the pages mention those of the first four items:

- `backup start` creates a mistyped directory, and `credential revoke` accepts a mistyped id.
- Against nodes of 0.3.0, `backup start`, `feed create` and `tenant lock` printed nothing for the 20 s that the tester waited. Their timeout is 60 s, and its message does not name the version.
- After `force-coordinators`, the drain of a machine that is gone moves its data, but waits until a node runs at its address.
- Without a majority of the coordinators, `status` omits new nodes.
- `issued-credentials.txt` also lists a credential whose file could not be written.
- The credential of a deleted tenant gets `the credential cannot read tenant "shop"` from a restored one, without the reason.
- Error 2039, `get_mapped_range_reads_your_writes`, is in the catalog but is never returned, because mapped reads see the transaction's writes.
