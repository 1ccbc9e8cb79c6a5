# Only an operator begins a history

## The problem

Release 0.3.0 inferred a restore from the size of a version jump, and chose among histories by epochs, majorities and timeouts. Each fix in
`bugs/bug-abandoned-*.md` exposed another case, because the inputs do not determine the answer: a restored cluster beside its abandoned forced
change has the same disks as an old majority behind a partition. A clean restart also looked like a restore, and refused `drain --zone` for good.

## The design

`protocol/incarnation.h` has the types. The lineage is part of `History`, so the register, each view and each node's stored view carry it.

| Question | Answer |
|---|---|
| Who draws an id? | `create`, `force-coordinators`, the acceptance of `recover`, and the offline command for restored disks. |
| What is the fork version? | The last version of the parent that the nodes of the first recovery knew. So that recovery fences none of its own nodes, and a fenced node holds something that the operator was not shown. |
| What holds before that recovery? | The incarnation is *pending*, and fences nobody. A second `force-coordinators` can thus still correct one that found a stale state. |
| What is a restore mark? | A pending incarnation with the cause `restore`, in the stored view and the coordinator file (`mark_restored`). Only marked and empty disks take part in its first recovery. |
| What is data of formats 1 and 2? | Incarnation 0, the parent of the first one that is drawn. |
| Who moves? | `compare_incarnations`; `compare_with_history` adds the timelines. |
| What is an unannounced restore? | A node of the same incarnation has a timeline that the register lacks. The cluster waits for an operator. |
| Do versions still jump? | Yes, so that none repeats after a restore that nobody detects. `Timeline::recovery_kind` states what the size used to imply. |
| And tenant numbers? | `PutTenant::follows_fork` states it. Recording every gap would need no field, but a salvage leaves one gap for each deleted tenant. Only deltas of formats 1 and 2 are still judged by their gap. |
| Do epochs remain? | Only as the order of register values and memberships, which clients of 0.3.0 need. An incarnation that a Paxos write carries may never be chosen, so the lineage cannot order values. |

## Options

These were rejected by reasoning, so they have no numbers.

| Option | Why not |
|---|---|
| Refuse the node of a fork, and keep serving | Two histories with a majority each would both serve, and the running one would win by being first. |
| End the wait when that node stops | A crash or a partition would then choose the history, as the 2 s timeout of 0.3.0 did. |
| Record every later node in the register | Removed coordinators on old disks can claim an outdated register. Their write would give it the newest stamp. |
| Always let `force-coordinators` skip a state whose logs are absent | Without marks, that is an inferred restore. |
| Reset the coordinator's value to the stored view when marking | A snapshot can hold a chosen generation that no view has stored yet. |

## What the tests found

| Finding | Change |
|---|---|
| Merged with the backup role, no node started: both had taken service id 40, which the assertion printed as hexadecimal 28. | `rpc/service_ids.inc` lists all fixed ids, and a duplicate does not compile. |
| One more random draw at creation failed `RestoreWithRunningNode/3`. A restored node took a view before the controller had noticed that its logs were gone. The first fix covered registrations only, but the view came through a relay. | A node that has missed the generation gets its view only after one of its logs has reported again. |
| After a forced change to the same coordinators, the old controller served on, and the incarnation stayed pending. | A controller ends its generation when a coordinator reports the stamp of a later ballot. |
| Of two majorities with a common coordinator, only one stopped. The other had replaced that coordinator before it informed it, and later took the refusal for a lost ballot. | A controller informs absent members even after their replacement, and examines every one that refuses. |
| A restored coordinator that first runs without a mark adopts the later state from a running peer, and a later mark keeps that state. | See the next row. |
| After an unmarked restore beside a later history on other machines, only the restored one waited. No node of it ever registered with the later controller. | The controller that has recorded the fork reports it to the other one. |
| One marked coordinator's snapshot was a generation later than all others. Only `recover --without-logs` remained, and it lost the tenant names although the earlier logs held them. | Under a pending restore, `force-coordinators` skips a state of which no running node has a log or a view. |

## One coordinator of a later incarnation

After an unmarked restore had served, a coordinator of an earlier `force-coordinators` returned. Its value had the later epoch, and a restored member of its set granted the claim. That recovery waited for logs
that no disk had, and advised `recover --without-logs`. The restored controller refused the node for its epoch, and so never saw it as later. Which controller won decided whether the cluster served.

| Option | Verdict |
|---|---|
| Coordinators refuse the claims of a forked history | A claim carries no value, and an ordinary claimant does not know the history before it. |
| Fence the restored nodes, as a running descendant does | The later history cannot serve, so one stray node would choose it. |
| Count refused nodes as evidence | Chosen. A refused later node makes the restored register record the fork. A claim waits for an operator if each majority has a refused coordinator of a forked history, because those refuse its writes anyway. |

Tests: `OneCoordinatorOfALaterIncarnationCausesAWait`, which was an expected failure, and `ForkWithOneCoordinator.*`.

## Replaced tests

The former tests required that the cluster choose the restored history by itself.

| Former | Now |
|---|---|
| `AbandonedBranch.*`, `AbandonedEpoch.*`, `AbandonedReplacement.*`, `SingleHistory.*Abandoned*` | `SupersededHistory.*` with marks, and `UnannouncedRestore.*` without |
| `AbandonedMajority.*`, `ForkWait.*` | `AnnouncedRestore.ReturningMajority*`, `UnannouncedRestore.ForkOutlasts*` and `LaterMajorityStops*` |
| `AdoptionMajority.*`, `UnpublishedValue.*`, `ForkFromAnUnpublishedGeneration*` | The majority rules are gone. `CoordinatorsAcceptNoValueOfTheOtherHistory` and `RestartedCoordinatorsRefuseAnUnpublishedGeneration` |
| `ForcedChangeSkipsAStateThatAllItsLogsDeny` | `LaterCoordinatorSnapshot.*`: the same snapshots. The operator marks them and stops the later node, and the tests also check the commits and the fence. |
| `RestoreKnownIssue.*`, `StatusNamesTheRefusedStatelessNodes*` | `PartialRestore.MarksReturn*` and `RestoreWithoutTheStatelessNodes*` |

## Left open

- A later node that the cluster meets before it has served stops the recovery only until that node has stopped and the controller has changed.
- `Operations.DelayedUndrainDoesNotUndoALaterDrain` drains the controller's node, and sends its next request once, during the handover. It failed on an earlier tree, probably for that reason, and passes unchanged.
