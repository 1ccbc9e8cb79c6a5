# A transferred member deleted the last copy of its former team

- **Found by:** a model that checked a record of clients under faults, and then scripted it (3 of 3).
- **Symptom:** Two teams shared three zones, and one node of each was down. While a transferred node copied its new team, two zones lost their
  storage disks. The node replaced its copy of the former team, by then the last one, with an empty engine. Nothing was quarantined.
- **Cause:** The node confirmed another copy only before the rebuild, which can take hours. A rebuild that succeeded had the same gap.
- **Fix:** A copy of another team is replaced only directly after a new confirmation. The new copy counts for the ranges that it holds.
  Until then the node keeps both, offers the old one to a salvage, and reports a stalled rebuild.
- **Test:** Both cases of `TransferredMember.KeepsItsFormerCopyIfThatBecomesTheLastOneDuringTheRebuild` fail without it.
- **Cost:** One round trip for each such rebuild. The node's new copy serves nothing while only its new teammates answer.

## A regression of the fix

A model that retested it failed the sources while the node verified a complete checkpoint (3 of 3). The node waited, because the checkpoint counted for the
received ranges only if it was as new as the former copy, and it trails by 5 s. The team stayed unavailable, and `recover --accept-loss` discarded the checkpoint.

The checkpoint now counts whatever its version, since the logs continue it. If no other node confirms either copy, the node opens the new one and quarantines
the former. Both cases of `LastCheckpoint.ServesAndDeletesNoRowThatOnlyTheFormerCopyHas` fail without that. A node that is isolated just as its
rebuild ends also quarantines that copy. A salvage [can use it](bug-quarantined-former-copy-unusable.md).
