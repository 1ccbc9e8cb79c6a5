# One large transaction of clears stopped a cluster with a full disk

**Found by** a model that tested resource limits, and did not write the code.

**Symptom.** Another program filled one log's disk, and a client cleared 8 MB of keys. Commits and reads stopped, with half of the ballast unused.

**Cause.** No ballast was released while 2 MiB were free, so a larger frame never fitted. Each failed recovery also left a recruitment
that kept retrying its copy of that frame.

**Fix.** A log passes the size of its frame to `release_ballast`. A later generation cancels unfinished recruitments and deletes their files.
Once the log has measured the shortage, such a transaction is refused (`bug-clears-take-the-space-for-the-trim.md`).

**Tests.** `FullLogDisk.BallastTakesALargeFrameThatWasAdmittedBeforeTheDiskFilled`, `LogOnFullDisk.LaterRecruitmentCancelsOneThatAwaitsSpace`.

**Cost.** None known.
