# A feed accepted a position of a lost history, and skipped changes

- **Found by:** two models that tested feeds on real processes.
- **Symptom:** a subscriber resumed without an error, kept lost changes and missed new ones. In one case the version was raised before and after a restore of disk snapshots. In the other, a backup was restored into a new cluster, whose version soon passed the position.
- **Cause:** a position is only a version, and both histories used or passed the same versions. The client's view listed only the jumps of recoveries that may lose commits, and a restore raised the version by only 10 s.
- **Fix:** after such a recovery, each raise adds a random jump of 13 to 26 days, and the view lists the last 32 raises of any cluster as skipped. Clients of 0.4.0 check that list too. A restore or an import of a feed from another cluster raises the version by 2^42 to 2^43 (51 to 102 days).
- **Failed try:** a constant 2^42. A model then restored one backup into two clusters, which used the same versions.
- **Failed try:** listing raises only after such a recovery. The restore of a further tenant then passed a position of another cluster. With any listed jump, new clients check their cluster file as after a power loss.
- **Rejected by reasoning:** an incarnation in each position, because applications compute positions from versions. Checking that the position's change exists, for the same reason.
- **Tests:** `FeedAfterRestore.APositionOfARaisedHistoryFailsAfterARaiseToTheSameVersion` and `FeedAfterRestore.APositionOfTheSourceFailsInAnotherCluster`, which also imports twice.
- **Cost:** those raises use more versions; 2^62 allows half a million of them.
- **Limit:** a position above the cluster's version fails only until the cluster's commits pass it, which takes weeks unless a raise ends just below it.
