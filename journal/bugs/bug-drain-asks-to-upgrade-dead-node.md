# `drain` asked for the upgrade of a dead node

- **Found by** a model that tested the operator's tools.
- **Symptom.** A node of 0.2.0 failed permanently during a rolling upgrade. Every other drain then waited for 10 minutes, and said to upgrade that node (2 of 2).
- **Cause.** The wait is needed, because such a node could return, become the controller and give logs to retired nodes. A drain of the dead node ends it, but nothing said so.
- **Fix.** The message and the changelog name that remedy. The wait itself remains.
- **Test.** `Drain.NamesTheDrainOfADeadNodeOfAnEarlierVersionAsARemedy` fails without it. On real processes, the waiting drain exits 0 within 1 s of the remedy (2 of 2).
- **Cost.** None.
