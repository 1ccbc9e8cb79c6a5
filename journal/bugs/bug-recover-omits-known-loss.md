# `recover` gave up commits that nodes knew of, without listing them first

- **Found by:** a model that tested the forecast of losses.
- **Symptom:** Beside one old log, the command gave up two current logs and only then listed the loss, which rolled back 3 of 6 tenants. If all
  storage copies were equally old, `--without-logs` dropped 30 commits, listed nothing and exited 0.
- **Cause:** The forecast ran only for groups without any log, and the plain command requested none. It compared the copies only with each other
  and with the running logs, although other nodes reported later committed versions.
- **Fix:** Every `recover` of a blocked recovery requests the forecast, which compares the copies if any node has seen a version that a log group
  lacks. A committed version above the newest copy makes that copy's ranges a further loss.
- **Tests:** `LossForecast.CurrentLogsPreventTheLossListedForAnOldLog`, `LossForecast.ListsCommitsThat*` and
  `test_listing_a_loss_beside_an_old_log_gives_up_no_log`.
- **Cost:** A request field, and 1 to 2 s for the plain command. With old logs, the command must be repeated after absent storage nodes return.
- **Left open:** Stateless nodes keep the committed version only in memory. If they have all restarted, and all running disks are equally old,
  nothing proves the loss, so it is [listed as possible](bug-recover-omits-possible-loss.md). A controller of 0.2.0 gives no forecast, so the plain command proceeds without one.
