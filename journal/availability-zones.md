# Availability zones

## Problem

A cluster on three availability zones stopped when one failed. With `--zone` as the availability zone, no log group fitted into the other two. With `--zone` as
the machine, one availability zone held three of five coordinators, and in a large cluster a whole team.

## The policy

| Option | Verdict |
|---|---|
| A configured mode with fixed shapes, such as four logs on two availability zones | Needs a second replica count for logs, and an operator who knows the mode. |
| A hard limit for each availability zone, with evacuation of the teams that exceed it | The first machine of a new availability zone would condemn almost every team. |
| Lower the skew by single replacements (chosen) | Every step is an improvement, so it ends. Uneven and two-zone clusters need no special case. |

Only new teams have a hard limit. Otherwise three spares that an outage has left in two availability zones would form a team at once.

An unlabelled node could share an availability zone with all other unlabelled ones, or with none. With the first, one labelled machine attracts a log of every group
during a rolling restart. So it shares none for placement, and `status` counts it as lost with any availability zone.

Teams without a spare cannot exchange members without dropping to two copies. One team is evacuated instead, which copies its data twice. It starts only with
space for 1.5 times that data, because the bytes in flight count at both ends and would otherwise reverse the decision.
The first version dissolved a team for every exchange that lowered the skew. In a model with 24, 12 and 12 nodes it went from 16 teams to 13, because the freed nodes were all in the large
availability zone. Capacity is now given up only for a team that one availability zone holds entirely.

The spread of logs outranks a node's penalty, which lasts up to 16 minutes: an availability zone with one log machine would otherwise stay unused for that long after
repeated outages. It cannot outrank a fresh fault, or a recovery would recruit the same failing node forever. A sixteenth of the penalty is the compromise.

## Outages

The first idea was to treat an outage like the maintenance of a zone, whose members never time out. But moves wait for such members. A team that loses a further
machine and has no spare then keeps one copy, releases no member, and the logs fill. The seeded bug `availability_zone_outage_stops_all_repairs` is that design.
So the members time out as usual, and only the choice of replacements and evacuations skips them.

The controller keeps the outage's times, because the return moves the logs, and that recovery restarts the distributor. Without the extra wait after the return,
the first machines to boot would end the outage, and all others would be replaced at once, as they have been down for over 30 s.

Coordinators are replaced during the outage. With five of nine left, one that restarts could not vote.

## `/safe-to-stop`

A `status` for each probe would send all node reports to every node every few seconds. The controller instead answers one small request, from an assessment
that it makes at its next tick and shares among the waiting requests.

The manifest has one StatefulSet for each availability zone, because older versions of Kubernetes give a pod no label of its node. Their rolling updates are independent and
would stop one member of a team each, so they are `OnDelete`. A `preStop` hook that waits for the probe would not help: all three would get 200 together.

## Measurements

docs/availability-zones.md has them. A silent availability zone costs about 0.9 s, against 0.2 s for one silent log: its other nodes count as alive until their
heartbeats have been missing for 1 s, and each recovery attempt recruits one of them. Inferring the silence of the whole availability zone could remove that, and was not tried.

## Open

- Reads go to a replica chosen by load and latency, and the stateless roles ignore the label. Keeping the sequencer and the proxies in one availability zone would save round trips.
- A drained machine's spare comes from another availability zone if its own has none. `fully replicated` is then true with a lower tolerance, which only `May fail` shows.
