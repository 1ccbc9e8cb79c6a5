# Fencing disks, nodes and clients

Nodes and clients inferred a restore from majorities and a 600 ms timeout. A client could not tell an outage of its history from that history's end.

## Nodes

| Decision | Alternative, and why it lost |
|---|---|
| Hellos carry only the id of the last restore, and nodes with different ids refuse each other's requests. | The whole position: it changes on open connections, and a parent must reach its child after a forced command. |
| An unmarked node never moves across a restore. | Moving if it has seen nothing beyond the fork: a running node can pass the fork after the check. |
| Only a completed restore fences. | Fencing on any mark: one mistaken mark would stop a live cluster. |
| A fenced node stays up and reports to the coordinators. | Exiting: `status` could not list it. |
| A node with a committed version beyond the fork in a known timeline is fenced too, unless a team is suspended. It then joins, and quarantines what the new history lacks. | Always fencing: `recover` could not read the last copies of a team that was down during the plan. |
| A marked restore always waits for an accepted plan. | An unattended recovery once all logs and members have registered: the newest snapshot may be on a spare that no older state names, and that is still opening its disk. |

## Staggered restores in seeds

The first 400 seeds of `--scenario restore` lost nothing without an accepted plan, but found these:

- The wait for the acceptance hid the advice for missing logs, in 13 seeds. The fence's error now comes first.
- A plan counted a running log as absent if it answered after `restarted_log_wait`. The plan then differed from the accepted one forever, or failed.
- Four seeds lost rows under an accepted plan that a copy and the logs held, or that no loss listed. After the other fixes, 5 of 400 still did; `recovery-plan.md` has their fix.
  In the one trace that was read, a copy probably replays a move of the range to a team whose only copies predate that move.

A wrong guess: every commit before the first snapshot survives. A log of a later snapshot can have trimmed what an earlier snapshot of a copy had yet to flush.

## Clients

The first version had only the `.incarnation` file. That protects no client without the file, and none against an unmarked restore within one
incarnation, so it was weaker than 0.3.0. The evidence that such a client does have is its cluster file: it names coordinators that the restored history never had.

| Decision | Alternative, and why it lost |
|---|---|
| A history must account for a majority of the file's addresses. | The check of 0.3.0, which needed that majority to object within 600 ms, so an outage passed it. All addresses: one dead address in a written file would block a client. |
| The register lists 64 former coordinators. | Asking the addresses only: an outdated file of an ordinary cluster would stop working. |
| In an upgraded cluster without a marked restore, silence counts for a client without the `.incarnation` file. | No exception, as in 2c067838: a model that tested it found that a read-only file from before a machine replacement stopped working with the upgrade. That client has the same inputs as one of a stopped later history. |
| The check starts with the first recovery that skips versions. | Always: a file with mostly wrong addresses would fail although no restore is possible. |
| A client waits if the check fails, unless it knows that an operator has begun the other history. | `history_diverged`: the addresses may be aliases that are briefly unreachable, and a client of a paused history did not resume with it. |
| The check also applies to descendants of the client's incarnation. | Exempting them: a copied cluster file can be newer than the `.incarnation` file beside it. |
| The client's file holds no version. | With one, opening the database again would no longer accept a loss. |

`SeenVersions` stays, because it also detects an unannounced restore.

The first process test of `force-coordinators` with the file failed: a client that started at once got the parent's view, and `history_diverged`. The command now
writes the incarnation as pending.

`ClientOfWaitingHistory.*` runs with and without a forced change and a mark. Two former tests expected opposite results for an outage of the later history,
one as the remedy and one as a known issue. The client now waits in that outage, and the remedy is to wipe the later nodes or to replace the cluster file.

### Reused addresses

The account of addresses had replaced the objection of 0.3.0, but is not a superset of it. A model found this when it compared both releases on real processes. The coordinators
move from A, B, C to A, D, E, and back after a snapshot. A, D and E are restored without marks, and cannot reach B and C. The table counts the new clients with the file A, B, C
that committed in the restored history, of five:

| The change back | 0.3.0 | f7df38b6 | f7df38b6, with the `.incarnation` file |
|---|---|---|---|
| `drain` | 0 | 5 | 5 |
| `force-coordinators` | 0 | 5 | 0 |
| `drain`, to new addresses instead of B and C | 0 | 0 | 0 |

The client now applies both rules, with the conditions of 0.3.0 for the objection. Comparing membership numbers would be shorter, but a restored history that changes
its coordinators overtakes the later one. Only the first view of a stream is checked, so a change of the coordinators makes no running client connect to all of them.
A new client whose outdated file has a silent majority waits 0.6 s, as in 0.3.0.

For a short time (a00dbdc9), `status` and `configure` wrote the coordinators that they had found to their cluster file without these checks. Clients of that file then committed in the
restored history: 3 of 5 while the later one was down, and 1 of 5 while it ran. A command now connects a client at its end if it has found other coordinators, and only that client writes the file.
