# One flipped bit on each member made a team unavailable

**Found by** a model that tested leads on storage, and did not write the code. The documents stated it as a limit.

**Symptom.** Each member had a different damaged row. No row of the team was readable, although each had two intact copies.

**Cause.** Any damage closed the whole copy, and the only repair was the checkpoint of a wholly intact teammate.

**Fix.** Damaged members scan their copies, and tell each other the ranges that they can read. A member whose unreadable ranges are all readable
elsewhere copies its other rows to a new engine, marks those ranges incomplete, and fetches them as in a shard move. The damaged engine goes to
quarantine. An incomplete copy sends no checkpoint that would delete a teammate's copy, which may be the last with those rows.

**Tests.** `DamagedTeam.MembersRepairDisjointDamageFromEachOther` and `DamagedTeam.IncompleteCheckpointDoesNotReplaceTheLastCopyOfARow`.

**Cost.** The team is down for several passes over a copy, and a member needs space for a second one. One new message and one new field. The team
still stays down if one range is unreadable on all members.
