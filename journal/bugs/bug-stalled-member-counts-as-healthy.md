# A storage member without durable progress counted as healthy

- **Found by:** a model that tested resource limits (`restart_loop_fills_logs`, `full_storage_disk_fills_logs`), and one that tested leads on
  storage (`isolated_joiner_blocks_repair`, `isolated_destination_blocks_evacuation`).
- **Symptom:** one node in a restart loop, with a full disk, or cut off from its sources was never replaced. It held the logs until every tenant got
  `disk_full`, or blocked an evacuation. `status` did not name the cause.
- **Cause:** health meant heartbeats and an advancing applied version. Each restart renewed both, a full disk stopped neither, and a node without a
  replica was exempt. Nothing measured a rebuild or a fetch. A member that restarted without the storage role was never released either.
- **Fix:** `ProgressMonitor` makes such a member [suspect](../../docs/design/distribution.md#stalled-members) if a teammate progresses. The existing rules
  then replace and release it, so a release still needs a majority of copies. Its team receives no shards. A member whose fetches fail also asks its teammates.
- **Test:** seven scenarios of `StalledMember` fail with the mutations of `stalled_members.toml`. Four more check that an idle cluster, a slow rebuild and
  a stall of all members change no team. `NodeCensus.MemberThatRunsWithoutTheStorageRoleIsUnhealthy` fails without its fix. The four scripts pass.
- **Cost:** three new wire fields. A member that needs over 90 s for one flush, while a teammate keeps flushing, can be replaced.
- **Remaining:** a full disk takes 60 to 90 s to detect, and small log disks can refuse growth meanwhile. A new controller repeats the detection, and the member
  holds the logs again until then. A member that flushes a little in each life of a restart loop, or receives a chunk in each failing rebuild, counts as progressing.
