# A team stayed down after 15 s of read errors

**Found by** a model that tested the storage engine on real processes, and did not write the code.

**Symptom.** Reads of tables failed on all members for 15 s. The three intact copies stayed closed until their nodes were restarted.

**Cause.** A node verified its closed copy only once, about 4 s after the error, and discarded the failure.

**Fix.** It repeats the verification after 2 s, doubling to 30 s, and logs each failure as `storage_recheck_failed`.

**Tests.** `DamagedTeam.CopiesStayUnchangedWhileARowIsUnreadableOnAllMembers` and `DamagedTeam.ServesAgainAfterALongOutageOfReads`.

**Cost.** A damaged node that gets no checkpoint reads its disk for up to half of the time.
