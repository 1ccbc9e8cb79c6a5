# Recovering from old disks

## The problem

Three runs of real processes showed what a recovery from old log disks did to the nodes whose disks were current:

| Fault | Result |
|---|---|
| Two of three logs 28 s old, the third returning late | The new generation reused versions. 1 and 99 of 300 keys of one commit read as a lost commit, under `fully replicated`. |
| A forced recovery from a log that predated the second team | That team deleted its 108 MB, and 3 or 4 of 8 tenants became unreadable. |
| A forced recovery from a log that predated a tenant | The next tenant got its id, and read its rows. |

The common cause: a version, an id and the absence of a membership were each trusted without asking which history they came from.

## Options

Only the chosen ones were built. The others were rejected by reasoning, so they have no numbers.

| Question | Rejected | Chosen |
|---|---|---|
| How does a copy know that it diverged? | The generation id in the marker: a stale register repeats ballots. A large version jump alone: a lost history with a jump of its own can lie above the new one. | A list of timelines in the register, each named by a start version with random bits. Every recovery adds one, so every seed runs the check. |
| How far do versions jump? | By the wall clock: safety must not depend on it. | 2^40 or 2^45 and a random count, and only where a loss is possible. About 5,000 full restarts fit below 2^53, where JSON numbers become inexact. |
| How long to wait for an absent log? | Without limit: a power loss that destroys one machine would need an operator. | 30 s, the time after which a storage node counts as lost. |
| Who reconciles metadata and storage? | The controller, before it publishes: it cannot know a copy's shards until the copy has replayed the logs, which needs the view. Letting each member skip the gap, as before: members then differ. | The distributor, in one delta, while commits are refused. |
| How does a chosen copy rejoin? | In its old team: a restart that loses its memory changes what was chosen. | It is first flushed and closed, and then seeds a new team, so choosing it twice gives the same data. |

Deltas and snapshots of the metadata were in different log groups. If only one group is old, followers disagree or cannot start. Rules
for skipping in the follower all had a race, so both streams now share a group.

## What the simulator found

| Run | Failed | Cause |
|---|---|---|
| 40 seeds | 9 | Eight were the scenario's error: two restarted coordinators of three need `force-coordinators`. In one, an old storage disk replayed a move and cleared the range, whose destination was lost. The proof behind a deletion can expire before the deletion is replayed. Such rows now stay. |
| 150 seeds | 1 | The same before any recovery was forced; the guess that only a forced one matters was wrong. The rows now stay after every unproven recovery, until a purge. `recover` also refused to run, because the copy was incomplete and not stranded. |
| 400 seeds | 3 | Twice no copy held any range, and the salvage gave up. Once the evacuation of the dead team moved the ranges back, which cleared the kept rows. |
| 491 seeds, those three included | 0 | |
| 1,000 new seeds | 1 | A move replayed before any recovery; see below. |

With real processes, the first fault now waits and loses nothing, all 8 tenants stay readable after the second, and the new tenant of
the third is empty. The cost is disk space: the second team's 108 MB of tables became 217 MB until its quarantine is deleted.

## Replayed deletions

Keeping the rows of drops from before a version jump left three holes: a move replayed before any recovery, a replayed return move, and a
replayed removal from the team. In each, the proof behind the deletion was old by the time it was carried out.

| Option | Verdict |
|---|---|
| A hard-linked checkpoint from each start, until full replication | Rejected: a node seeds one team, so the salvage would have to merge two engines, and each restart needs another checkpoint. |
| Keep what is dropped below the member's retention version, and let the distributor purge | Rejected: the purge is a stream entry, which is replayed too, and the distributor counts dead nodes as alive for 1.5 s. |
| Stop the replay at a deletion | Rejected: one unavailable team would stop the others. |
| Never delete on an order; ask the current owners first | Built. It needs no notion of "old", so every move of every seed runs it, and the purge delta and the filter of sourceless moves are gone. |

One of the next 450 seeds found an older defect: a node restarted between two surveys, and obeyed the order to strand its copy before it had
replayed the logs.

A model's independent check then found that a salvage from an old storage disk deleted the logs with the later commits. Telling which logs
matter would need each seed's version at every log node, so all logs from before a forced recovery are now quarantined.

One confirmation suffices. A majority would block a former member from rejoining a team with one survivor.

## Left open

- No command imports a quarantined copy.
- A surviving log disk from before the last generation cannot be used.
