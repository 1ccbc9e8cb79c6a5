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
| Do epochs remain? | Only as the order of register values and memberships, which clients of 0.3.0 need. An incarnation that a Paxos write carries may never be chosen, so the lineage cannot order values. |

## State: reverted

Only the types are in the tree. 13d12f34 (`mark-restored`, the fences of nodes and clients) and b51503df (the register and the controller) hold the
implementation, and ab7cf4ca reverts both. Merged with the backup role, they registered service 28 twice, so no node started. No time remained to run
the whole suite after a fix. To continue: revert ab7cf4ca, give one service another id, format `partial_restore_test.cpp`, and run every test.
