# Leftovers of a checkpoint keep space or delay a rebuild

- **Found by** models that tested real processes: `engine_reopening_leaks_checkpoint`, and a delay of 30 s that one of them saw once.
- **Symptoms.** A node that reopens its engine while it sends a checkpoint keeps hard links to all its tables. A restarted node with any transfer file retries one refusing teammate for 30 s.
- **Causes.** Only the sender's task removed the checkpoint, and closing the replica cancels that. The wait for a restarting source also applied to one that runs and refuses.
- **Fixes.** Each reopening cleans the directory first. A refusal shortens the wait to 2 s plus the time that the held files take to copy.
- **Tests.** The script, and `InterruptedRebuild.SoonLeavesASourceThatRefuses`.
