# An evacuation replaced three copies by fewer

**Found by** a model that tested moves and repair, and a model that tested leads on storage.

**Symptom.** With two teams and no spare, two zones were down for 38 s. One team was evacuated to the other's only live member, and three
nodes deleted intact copies. The loss of one disk then lost rows. A restart of drained nodes for 15 s likewise left two copies.

**Cause.**

- A move needed only as many copies as the source had surviving members, although its absent members were recoverable.
- A drained node stopped counting as soon as it was not alive.
- If every team lacked a member, all but one were evacuated, even if their survivors could repair nothing.
- One confirmation permitted a deletion.

**Fix.** `CopyCounts` decides both the start and the end of a move, and counts absent members until they are released. A drained node counts
until `failure_timeout`, like any other. No team is evacuated to a degraded team in the same zones. A former owner keeps its rows until
`replica_count` zones confirm, or all that have unreleased members. One confirmation still lets it replace outdated rows by a current copy,
because that is how a repair restores the count.

**What remains.** See [the repair without a complete team](bug-repair-gives-up-absent-copy.md).

**Tests.** `CopyCount.TwoZonesThatReturn*`, `CopyCount.DrainedNodesThatRestartHoldAllRows`, `CopyCount.NoTeamIsEvacuatedIfItsSurvivorsCanRepairNothing`
and `DurableCopy.*UntilAllOwnersConfirm` fail without the fix. `CopyWithoutAManifestIsDeletedIfTheNodeHasLeftItsTeam` expected a deletion before
the replacement's copy counted; it now expects the copy to stay until then.

**Cost.** Teams that all have one survivor wait an hour for a member or a spare before they merge, unless the absent members are
[drained](bug-single-copies-not-repaired.md). Moved rows keep their disk space while a
member of their owner is absent, which can delay a repair on nearly full disks. `ConfirmCopyRequest` has one more field.
