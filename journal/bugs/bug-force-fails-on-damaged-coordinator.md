# `force-coordinators` could not restore a sole coordinator with a damaged file

**Found by** a model that tested logs and recovery.

**Symptom.** After one flipped bit in the file `coordinator`, the command failed, although the identity files held the state.

**Cause.** Only an adoption from peers repaired a damaged state, and a sole coordinator has none.

**Fix.** The command's write is marked as forced, and replaces a damaged state.

**Test.** `SingleHistory.ForcedChangeReplacesTheDamagedFileOfItsOnlyNode`.

**Cost.** One field in the vote request.
