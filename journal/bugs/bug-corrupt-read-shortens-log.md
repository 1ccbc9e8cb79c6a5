# One corrupt read at a restart passed as a torn write of a log

- **Found by** seed 24 with `--engine rocksdb`, at a110803.
- **Symptom.** A restarted log reported a lower durable version than its files held. A read with one flipped bit had hit its last frame.
  The other logs covered the commit in that seed. With one replica, or beside an old disk, a recovery drops it.
- **Cause.** The scan trusted one read, as the [repair of the MANIFEST](bug-transient-read-truncates-manifest.md) once did. In an earlier frame, the same fault made an intact log count as damaged.
- **Fix.** If the frame after the intact ones is invalid, the scan evicts the segment's cached pages and reads that frame again.
- **Test.** Both cases of `CorruptLogRead.PassesNeitherAsATornWriteNorAsDamage` fail without it. On real processes with one replica and a preloaded library that corrupts one read,
  a model that tested the fix lost the last commit in 4 of 4 runs before it, and in 0 of 4 with it.
- **Cost.** One more read of up to 1 MiB for each segment that is not full, at a restart; not timed. Two corrupt reads of one frame still pass as a torn write.
