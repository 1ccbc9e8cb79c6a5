# Restarted nodes waited for the metadata in logs that had been replaced

**Found by** a model that tested logs and recovery on real processes, and did not write the code.

**Symptom.** One storage node was down, so old generations were retained. The three log machines were replaced one at a time, and the
stateless nodes restarted. The intact cluster never served again, and no command helped.

**Cause.** A starting node read the metadata from the oldest retained generation, and waited for its logs without limit. Only a controller
with the metadata retires a generation.

**Fix.** Once every log of an ended generation has failed to serve the follower, it also searches the later generations for a snapshot. It keeps
asking the old logs meanwhile: they may only be restarting, and no proxy can write a later snapshot without the metadata.

**Tests.** `EndedFault.NodesLoadMetadataAfterAllLogsOfARetainedGenerationAreReplaced` and `MetadataFollowing.SkipsEndedGenerationsWhoseLogsAreGone`.

**Cost.** One more subscription for each node while such a generation blocks it.
