# Pauses and accepted clock steps expired keys early

- **Found by:** a model that checked recorded clients against the promises, and for the last two rows one that tested these fixes.

| Script | How it showed | Cause | Fix | Test in `ClockStep` |
|---|---|---|---|---|
| `stale_view_expires_keys` | 1,000 keys of one day were gone in 8 s | A member missed the view that set the time back, and swept new rows by the old time | Only a new generation sets the time back. A sweep checks its time again once it has its read version, and a comparison from before a setback is void. | `AMemberThatMissesTheAcceptanceOfABackwardStepExpiresNothing` |
| `clock_step_during_team_wait_expires_keys` | The same, after a reboot of all machines | No anchor is stored while a recovery waits, so the wall clocks alone gave the time | Without a valid anchor, a boot clock continues the wall clock of its process's start | `AStepDuringARecoveryAfterARebootOfAllMachinesExpiresNothing` |
| `paused_proxy_stamps_early_deadlines`, `paused_backup_manager_mislabels_times` | A key of 2 s was gone after 1.4 s; `restore --time` had later commits | The node extended a comparison by its own clocks, which all omitted its pause | A stamp and a sample of the backup wait for a comparison that begins after their event | `APauseThatAllClocksOfAProxyOmitShortensNoLaterTimeToLive` |
| `paused_coordinators_expire_new_keys` | A key of 2 s was gone after 0.7 s | The boot clocks stood still, while a sweeper extended its older comparison | Sweeps use the measured time itself, and measure again when a key is due | `BootClocksThatStandStillShortenNoLaterTimeToLive` |
| `new_anchor_advances_cluster_time` | A key of 6 s was gone after 0.6 s | The controller moved an anchor forward while a silent coordinator decided the median | Silent anchors widen the median, and no anchor changes while it is wide, for up to 30 comparisons | `NoAnchorMovesWhileSilentCoordinatorsDecideTheMedian` |
| `late_coordinator_keeps_early_stamp` | A key of 2 s was gone after 1.5 s, in spite of the third fix | A wide new comparison released the commit, but the narrow one from before the pause gave its stamp | A comparison is kept only if it has reached the new one's upper bound | `AWideComparisonAfterAPauseOfAProxyReplacesTheEarlierOne` |
| `silent_coordinator_starves_expiring_sets` | The third fix cut commits with a time to live by 99% | With a wide elapsed time, each comparison awaited a silent coordinator for longer than a commit was held | A comparison also ends early if the wall clocks agree with the elapsed time, and a commit outwaits two slow ones | `NoCommitAwaitsSilentCoordinatorsWhileTheWallClocksGiveTheTime` |

All scripts pass. The scenarios were not run against the old code.

- **Rejected:** A proxy could refuse a sweep with an older count of setbacks. With several proxies, one may stamp in the new time before another knows of it.
- **Cost:** A commit with a time to live waits for a round trip to the coordinators; a proxy starts at most one comparison each millisecond. In three alternating runs of `bench --workload expiry`, 4 s each on a loaded machine, such commits had 88%, 85% and 96% of the rate of plain ones; an earlier measurement had 92 to 96%.
  A comparison therefore ends 20 ms after the time is certain, instead of awaiting
  a silent coordinator, and a proxy that has needed a peer asks both at once. A storage node with due keys compares up to ten times a second, and a backup's manager twenty times. A setback costs one recovery.
  A correction of the wall clocks after the nodes have started counts as a step, even if the cluster has yet to recover.
