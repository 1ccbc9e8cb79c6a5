# `CopyInvariants` exempted more than the design permits

- **Found by:** a model that reviewed the check after [the swap](bug-single-survivor-gives-up-copies.md) was added.
- **Symptom:** none in the product. The check would have accepted moves that give up too many copies.
- **Cause and fix:**

| Exemption | Now |
|---|---|
| Any absent member after 60 s, if the logs of a host, including its dead nodes, exceeded its free space | Only live nodes on one disk count. An unswapped move still needs half of the replicas. |
| Any member that was healthy in the last node list but not in the previous one | Only if its hold timeout had expired in the previous list |
| All swapped moves and transfers after a history branch, such as a power loss | Only those whose delta the branch has lost |
| A team's transfers, once it had a joiner | Only once a ready member has replaced them |
| Any version of the disks after a swapped move | Only for the original owner |

- **Test:** the seeded bug `swapped_move_forgets_transferred_members` breaks the check after a power loss. No seeded bug exercises the other rows.
- **Cost:** none.
