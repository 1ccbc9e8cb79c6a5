# `drain` approved a dead member that had reported a stranded copy

- **Found by** a model that retested the drain of a newer node on real processes.
- **Symptom.** After a restore, a member returned with the only copy of later commits, and failed before its rebuild ended. `drain` approved its wipe.
- **Cause.** The controller dropped its record of the member as soon as that ran, and a member's stranded copy did not count by itself. A second gap followed the
  rebuild: the node counted its quarantine directories only every 2 s.
- **Fix.** The record stays while the node reports a stranded copy. It also covers members that are stranded right after a recovery that may have lost commits.
  A node counts its quarantine directories as soon as its stranded copy is gone.
- **Tests.** `DrainAfterRestore.MemberThatFails*`. Each fails without its part of the fix.
- **Cost.** A member that missed a power loss, and then fails while it replaces a merely outdated copy, blocks its drain until a node runs at its address.
- **Limit.** A node that the restored cluster does not know is recorded only if the controller's periodic review sees it before it is both stranded and a member.
  A field in the report that marks a diverged copy would close that gap.
