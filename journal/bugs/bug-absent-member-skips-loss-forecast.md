# With a storage member down, `recover` gives up a reinstated log without a loss id

- **Found by:** a model that tested the fix of `bug-returned-machine-blocks-recover.md` (95f4b779), which introduced it.
- **Symptom:** A cluster is restored from snapshots of different instants. One machine's log and storage nodes are down at the first `recover --accept-data-loss`,
  and that log has the newest snapshot of the retired generation. The command lists no loss, and exits with 0. The machine then starts, but an acknowledged commit
  that only its log holds is never read. Only the salvage lists the loss. Before 95f4b779 the command changed nothing, and the commit survived.
- **Cause:** The forecast counts the gap of a reinstated generation only if `are_all_members_surveyed`. One absent member therefore hides the loss, although the two
  running members precede the gap. The recovery still records `last_readable_version`, which was final.
- **Fix:** The gap counts if any ready member has described its copy of that team.
- **Test:** `StaggeredRestore.RecoveryWithAnAbsentMemberOmitsNoLogWithoutALossId` fails without it. The script on real processes passes 2 of 2.
- **Cost:** Such a recovery needs a loss id even if an absent member has passed the gap.
- **Limit:** If the whole team is down, only the salvage lists the gap. The next forced recovery [reads a log that has returned](bug-late-log-stays-behind-recorded-gap.md).
