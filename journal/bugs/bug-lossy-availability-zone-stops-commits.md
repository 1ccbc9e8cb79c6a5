# Packet loss at one availability zone stopped all commits

- **Found by:** a model that tested real processes.
- **Symptom:** With 40% packet loss on the links of one availability zone, commits stopped for over 5 s.
- **Cause:** A ping often passes such a link, so each attempt recruited another machine behind it. A healthy controller resigned for the links that it lacked, and its successor
  had no penalties, and was often inside.
- **Fix:** Link faults and late heartbeats in most zones of one availability zone make all its nodes suspect, for as long as the heartbeats stay late. Its links cause no resignation.
- **Failed try:** Link faults in two zones alone, with a backoff, still gave gaps of 5.9 to 8.7 s in 3 of 14 trials on real processes.
- **Tests:** `AvailabilityZoneLink.PacketLossKeepsCommits` and `AvailabilityZoneLink.RolesStayOutsideALossyAvailabilityZone`.
- **Cost:** The logs are in two availability zones until 13 s after the heartbeats are punctual again, and then take a recovery to spread.

The script that found it marked connections for `nft`, and the marks outlived each trial. From the second trial on, links of two or three availability zones were lossy.
The figures above are with a new mark for each trial.

The unchanged script passed its first trial and failed its second in both of two further runs, with gaps of 6.3 and 10.5 s on a loaded machine. From then on, the open connections between every pair of availability zones are lossy,
so no majority of the coordinators has sound links, and one controller after another resigned. To pass, nodes would have to replace each connection that loses packets. That is not built: it would fail the calls and streams on
every briefly congested link, and a lost SYN costs 1 s.
