# Clears took the space that a log needs to reach a trim

**Found by** a model that retested the recovery fixes, and did not write the code.

**Symptom.** Large clears filled a log's disk while a team was down. After a restart of that log, the recovery waited without end.
Unpaced clears on full disks also stopped the cluster with every storage node up.

**Cause.** Clears of any size were admitted until the log blocked. But a trim needs a running generation, a later metadata snapshot, and
versions that advance by the read window. A recovery must first copy the batches in flight, which exceeded its 8 MiB of ballast.

**Fix.** A log that is short of space limits each batch to a sixteenth of what it can write without touching half of the ballast. At a limit of 0
it writes ten frames a second, because refused commits still cause empty records. Trimming during a recovery would not have sufficed:
in a burst, nothing is old enough.

**Tests.** `FullLogDisk.*`, `LogOnFullDisk.EmptyRecordsShareFrames`.

**Cost.** With under 150 MiB free, clears of over 500 kB can fail with `disk_full`. Commits get 16 MiB of the ballast instead of 24. A log reads
the ballast's size with each measurement. Two message fields; a sequencer or proxy of 0.2.0 ignores the limit.
