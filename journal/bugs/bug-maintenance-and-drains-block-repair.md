# Drains and maintenance blocked repairs, or started copies

- **Found by:** a model that tested uneven clusters on real processes: `dead_drained_member_blocks_repair`, `zone_maintenance_blocks_repair`, `availability_zone_maintenance_copies_data`. The joiner came from reading.
- **Symptoms:** the drain of a lost availability zone waited for an hour. A team that lost a machine during a maintenance kept one copy. A granted maintenance of an availability zone copied data.
- **Causes:** former copies awaited the confirmation of a dead, drained member until its hold timeout. A member in a zone under maintenance never timed out, even as a joiner, so its team received nothing.
  The maintenance of an availability zone used the rule for outages, which awaits only a minority.
- **Fix:** a dead, drained member is released after `failure_timeout`, still only with a majority of copies. Both kinds of maintenance use one rule: a ready member times out, so nothing waits for it, but it is not replaced.
  That covers a majority too while the logs have room.
- **Tests:** `MaintenanceRepair.*`, `TransferSpace.DeadDrainedMembersDoNotDelayTheDeletionOfFormerCopies`.
- **Cost:** a running move to a team whose member stops for a maintenance is now cancelled after 30 s instead of waiting. A drained node that returns after 30 s may have to rebuild if the drain is undone.
