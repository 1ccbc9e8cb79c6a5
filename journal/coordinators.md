# Coordinators and the election

## Problem

The register must stay correct when a coordinator returns with an old, damaged or empty disk, and while its members are
replaced. A failed controller must be replaced well within the 5 s allowed for a whole recovery.

The options below were compared by reasoning. Only the figures under "Measured" come from runs.

## When a restarted coordinator may vote

| Option | Assessment |
|---|---|
| Adopt once at start, from the members in the stored value | An old disk may predate the node's membership, and a damaged one names no peers. |
| Adopt when a vote request arrives, from the set that it names | Always has the right peers, but may be too late: two peers can die between the restart and the next claim. |
| Both: once per set and per start, as soon as the node learns of the set | Chosen. A new member and a restarted one follow the same rule. |

Adoption on request has a side effect: the node usually adopts the promise of the very claim that is waiting, and would
then refuse it as not higher. A ballot therefore carries a random claimant id. If two peers have promised the same
number to different claimants, the node adopts a claimant that matches neither; taking the greater id would let both
claims succeed with one generation id.

The rule has a cost that was underestimated at first: a set can start voting only with one more running member than a
majority. See the first entry of `bugs-coordination.md`. A writer could instead collect the new members' boot ids, commit
once more on the old set, and then declare them current. That would allow a change to a set with a bare majority, for a
second kind of adoption. It was not built, because the controller can leave dead nodes out of the new set.

That was the wrong conclusion. Six of the failing seeds of two long runs had a node that had never restarted, missed a
change behind a partition, and then lacked the peers to adopt in the new set (`bugs-coordination.md`).

| Option | Assessment |
|---|---|
| Change the set only when every member has adopted | One partitioned member would block the replacement of a dead one. |
| The writer certifies boot ids, as above | Helps only the members that the writer reaches, and the failing ones were cut off. |
| A node catches up once per start, for all later sets | Chosen. It needs no message beyond one adoption by each non-member, and is decided from local state. |

## Membership

A value that only names the new set is ambiguous: a claimant cannot tell whether the old set has agreed. The value
therefore holds the committed membership beside the requested one. A final value implies a committed joint value, so
every membership that any node has ever stored is a committed one. That lets any node, even a former coordinator with an
old disk, forward clients by the membership's number alone.

The first idea for forwarding was to use the controller's view. Views and register values have no common order within
one ballot, so two sources could not be compared. Nodes now learn the membership from the election streams only.

## Election

| Option | Assessment |
|---|---|
| Campaign only after the session with the controller fails | No idle traffic, but a silent controller costs the session's 1.5 s timeout before the election starts, and votes can split. |
| Every stateless node campaigns all the time, and all coordinators use one order | Chosen. The successor is known before the failure, so a reset connection elects it in one round trip. |

Two rules came from counterexamples on paper. A candidate that reaches only a minority must not campaign, or it can hold
the votes that another one needs. A controller that was paused must end its term before it reads any answer, because
the answers in its sockets still nominate it.

## Measured

`tests/cluster/test_role_failures.py` with `CIRRUSKV_TEST_WORKLOAD=" "` (the full tenant-mix data), commit 1de12d7, 18
nodes on one shared 32-core machine at a load average of 32 to 48. One run of each; the node stays down. Stateless nodes
host several roles, so a signal often hits more than the named one. No run had a violation.

| Role | Longest commit gap after `kill -9`, ms | After `SIGSTOP`, ms |
|---|---|---|
| Coordinator | 55 | 973 |
| Controller | 191 | 1,005 |
| Sequencer | 72 | 996 |
| Read version proxy | 130 | 1,052 |
| Commit proxy | 55 | 1,074 |
| Resolver | 58 | 1,145 |
| Log | 70 | 1,002 |
| Storage | 38 | 74 |
| Distributor | 115 | 2,077 |
| Rate limiter | 55 | 1,024 |

The 2,077 ms were 1 s of detection and a recovery of 1.16 s, most of it in the phases that sync disks. The cause of
their slowness was not isolated. Killing all 18 processes and starting them again gave a gap of 911 ms and a slowest
transaction of 3.7 s. A rolling restart by SIGTERM gave 112 ms.

In an idle 18-node cluster, a node without a role used 0.3% of a core, a storage node 0.5%, a log 1.3% and the
controller's node 1.5% (scheduler run time over 5 s, commit 48e27b0).
