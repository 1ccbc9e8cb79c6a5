# A second restart forgot a torn frame that was alone in its segment

**Found by** a model that read the code.

**Symptom.** After one restart, a log reported the versions in the header of its invalid last frame. After the next it did not, so a recovery lacked that evidence.

**Cause.** A restart deleted every segment without an intact frame as an unused spare.

**Fix.** A segment with a valid frame header stays until its log is deleted.

**Test.** `LogDamage.EveryRestartSeesATornFrameThatIsAloneInItsSegment`.

**Cost.** At most one more segment on the disk until the generation retires.
