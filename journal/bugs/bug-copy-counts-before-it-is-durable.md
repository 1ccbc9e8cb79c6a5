# `fully replicated` counted a copy that was only in memory

**Found by** a model that tested moves and repair.

**Symptom.** A paused member missed a move and fetched the shards afterwards. `status` reported `fully replicated` at once. The loss of the other
two zones and a restart of that member then lost half of the rows.

**Cause.** The node judged its durable and its latest shard map separately. The first did not own the shards, and the second had them in memory
only. Before it had applied the move, the member also reported a complete copy of what it knew to own.

**Fix.** `ShardHistory` keeps every map since the durable one. A copy is complete only if no owned range is incomplete in any of them, and a range
is confirmed only if all of them have it. The switch of an owner renews the retention version of each member that it skips, and a member counts
only once it has applied that version.

**Tests.** `DurableCopy.IsReportedCompleteOnlyOnceItSurvivesARestart` and `CopyCount.MemberThatMissedAMoveCountsOnlyOnceItsFetchIsDurable`.
Without the fix, `CopyInvariants` also failed 2 of 150 seeds.

**Cost.** Such a member counts about one read window later.
