# A drained node stays the controller

- **Found by:** seeds 530015501 and 530017201 at f7df38b6.
- **Symptom:** A drain of many machines never ends, because one of their nodes is the controller.
- **Cause:** A node resigned only at the moment at which it learned of its drain. The old controller was drained in the same write and resigned at once.
  The coordinators then elected a drained node by the penalty that they knew, after it had received the view. The same happens if no other candidate runs during an election.
- **Fix:** A drained controller resigns whenever its view has the sequencer on a node that is not drained, which shows that such a candidate runs.
  That candidate may lose again, for example for a slow link, so the interval between these resignations doubles from 5 s to 10 minutes.
- **Test:** `DrainEvents.ControllerThatWasElectedWhileDrainedResigns`.
