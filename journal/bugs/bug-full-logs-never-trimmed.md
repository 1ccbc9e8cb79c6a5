# Logs that had filled their disks were never trimmed again

**Found by** a model that tested resource limits on real processes, and did not write the code.

**Symptom.** While two members of a team were down, clears filled the log disks. The members returned, but reads and commits never did.

**Cause.** The stalled write started a recovery, whose fence waited for that write. Only a running generation trims. Storage nodes also
started a batch only when their stream advanced, which it could not do before a trim.

**Fix.** A log reports that it awaits space, and the stall timeouts of the controller, the sequencer and the proxies then do not run. Batches
start by time too. For recoveries with other causes, a fence drops the records that await space, which nobody has acknowledged, and commits
leave a quarter of the ballast.

Trimming during a recovery was rejected: the controller's metadata may then belong to a history that a restore has abandoned.

**Tests.** `FullLogs.*`.

**Cost.** Commits can use 24 MiB of the ballast instead of 32. Three new message fields. A recovery whose tail exceeds the rest of the ballast
still needs free space or another log node.
