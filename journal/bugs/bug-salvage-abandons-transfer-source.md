# A salvage during a member transfer abandoned the source's current copy

- **Found by:** a model that tested `recover` (`recover_abandons_transfer_source`).
- **Symptom:** a power loss during a member transfer destroyed one log disk, and all storage disks except one of the source. `recover` did not
  list the source's tenants, but they were unavailable, and the next `recover` reported a loss of their latest commits. No row was lost.
- **Cause:** a swap sends no control to the former owner, so its copy keeps `is_owned` while the metadata names it as the destination.
  `has_assigned_ranges` took that for a contradiction. The copy was stranded and its team abandoned, and the shards stayed with the deferred owner.
- **Fix:** the destination of a swapped shard may have `is_owned`. That alone would lose rows: if the owner is abandoned, only a stranded copy
  can seed the range, and `find_copies_to_strand` checked that for ranges without `is_owned` only. It now checks every complete range.
- **Tests:** `SwappedShardSalvage.*`. The two `KeepsTheFormerOwner*` tests fail without the fix, and `FormerOwnerSeedsTheRange*` fails with
  only its first part.
- **Measured:** the script ran four times. In the three runs with logs, the first `recover` abandoned no team, the teams swapped back
  5.6 to 5.8 s after the salvage, and all unlisted tenants were then readable. The script begins to read 5 s after `recover`, with a timeout of
  0.7 s, so it still failed in two of the four runs, each time for the first tenant alone.
- **Cost:** none measured. The delay of the swap remains: by reading, it waits until the source confirms that the move's version is durable.
