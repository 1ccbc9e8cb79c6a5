# A log without its manifest was deleted

**Found by** a model that tested logs and disks on real processes, and did not write the code.

**Symptom.** Two log disks were lost, and the third lost only `manifest`. At its start the node deleted the last copy of an acknowledged commit.

**Cause.** A missing manifest was the only mark of an unfinished recruitment or removal.

**Fix.** A recruitment begins with an empty `manifest.tmp`, which the write of the manifest renames. A removal first renames the directory. Any
other log with content and no manifest is damaged: it is reported, serves its frames, and stays until a view omits it.

The decision between deletion and quarantine had a related defect: it saw only the frames before the damage. The scan now reads all frame directories.

**Tests.** `LogDamage.LogWithoutManifestServesItsFramesUntilItRetires` and `LogDamage.LostCommitsAfterTheDamageAreQuarantined`.

**Cost.** One more file creation in a recruitment, and no further sync. A recruitment or removal that 0.2.0 left unfinished is reported as
damaged after the upgrade, until a later generation omits it.
