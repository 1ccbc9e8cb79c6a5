# Logs spill the streams of absent teams

A team without a majority of copies needs its stream from the position of its oldest member. A segment mixes all streams, so that team kept every other team's writes, until the log disks were full.

| Option | Verdict, by reasoning |
|---|---|
| Punch holes over the other streams' chunks | Frames of 4 KiB free nothing, and the checksums of a restart would fail. |
| Delete the segments without an entry of that team | The team takes writes until space is short, and clears afterwards, so most segments have one. A gap in the chain would also look like damage. |
| Rewrite each segment in place with the held streams only | The log's versions would no longer all be readable for all streams, which the backup and every reader of disaster recovery assume. It also leaves one file for each segment. |
| **Copy the held streams to separate files, and trim as usual** | Chosen. The segments, the trim point and the scan at a restart keep their meaning. Only a read of one stream below the trim point looks further. |

The files reuse the frames, the index and the reader of segments. The controller holds a stream only while its team blocks the trim, which needs short space. So a reboot on roomy disks costs no copy, and the state regulates itself:
a spill ends the shortage, the team takes writes again, and it is refused for good only once its own spilled writes keep the space short.

On real processes, one run each on a loaded machine, `absent_team_holds_logs` writes 800 commits of 500 kB beside an absent team, to log disks of 400 MB. Without spilling, commit 155 failed with `disk_full`.
With it all succeeded, and the team returned with its last commit after a restart of the logs. Larger sizes, and the cost in commit latency, were not measured.

## Limits

- Among random seeds, only those with the script `two_members_paused` reach a spill.
- The last segment of each ended generation stays until the team returns, and so does that generation's entry in the register.
- Nothing verifies a spill file before it is read. A damaged frame fails the read, which moves to another replica. A lost file, a cut at a frame boundary or a damaged first header looks like a trim on that replica.
- It does not shrink [a retired log](bugs/bug-absent-team-keeps-log-space-low.md) that awaits an absent team's confirmation.
