# Teams with one copy each were not repaired, even after a drain

**Found by** a model that retested machine replacement.

**Symptom.** Two machines with three storage nodes each were destroyed, which left three teams with one member each, in three zones. The
operator drained both lost zones. After 155 s no move had started, and `status` gave no reason.

**Cause.** The fix of [an evacuation that lowered the copy count](bug-evacuation-lowers-copy-count.md) requires two surviving members at the
destination while a member of the source has been absent for under an hour and is not released. No team had two. A team without a majority
releases no member, and a drain did not affect the count.

**Fix.** A member that is drained and has exceeded `failure_timeout` no longer delays that repair. It still counts for ordinary moves, and
the logs are still retained for it. `status` reports the wait and its remedies. The simulator's check of owner switches has the same exception.

**What remains.** Without a drain or a spare, the wait still lasts an hour. It starts again with each distributor if the controller has never
seen the absent nodes. A node belongs to one team, so the repair must empty a team first, which outdates the copies of that team's absent members.

**Tests.** `CopyCount.SingleSurvivorsFormATeamOnceTheLostZonesAreDrained` fails without the fix.
`CopyCount.DrainEndsTheWaitForNodesThatTheControllerHasNeverSeen` covers a new controller, and `CopyCount.TwoDrainedZonesThatRestartHoldAllRows`
a short restart.

**Cost.** If two zones that are in every team are both drained and down for over 30 s, moved shards have one current copy until the repair
adds another, even if those zones return with their disks. No format changes.
