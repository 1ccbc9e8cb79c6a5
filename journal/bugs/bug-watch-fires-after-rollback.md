# A watch fired after a recovery although its key had not changed

**Found by** a model that tested the design.

**Symptom.** Two overlapping commits wrote a key, and the second watched it. After the sequencer was killed, the watch fired in 23
of 24 rounds.

**Cause.** The storage node rolled back and applied the first commit again. The watch then compared the value at a version below
its own.

**Fix.** A watch compares no version below its own.

**Tests.** `WatchRollback.ReplayOfAnEarlierWriteDoesNotFireTheWatch`.

**Cost.** None.
