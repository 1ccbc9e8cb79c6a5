# One flipped bit in a log made a replica skip a commit

**Found by** a model that tested logs and disks on real processes, and did not write the code.

**Symptom.** A transaction read the 30 keys of one commit as 21 new and 9 old values. No damage was reported.

**Cause.** The header's checksum is seeded with the frame size, plus 1 in disk format 2. With bit 0 of the size flipped, the frame passed as
format 1, and decoded to a far too high `previous_version`. `read_extent` took that for the end of the query. A recovery's tail copy uses the same
function, so it could have written the gap to every new log.

**Fix.** A frame size must be a multiple of 512. Every read from disk follows the version chain from the start of its extent to the end of its query.

**Tests.** `LogDamage.EveryBitOfAFrameHeaderIsVerified` and `LogDamage.TailCopyRejectsAValidFrameOutsideTheVersionChain`.

**Cost.** Two comparisons for each frame. No format changes.
