# `recover --without-logs` gave up the logs before it listed the loss

- **Found by:** a model that tested the salvage.
- **Symptom:** The operator declined a listed loss, and started the log nodes with intact disks. The cluster stayed down, and accepting the loss
  rolled back 3 of 6 tenants.
- **Cause:** Only the distributor listed losses, and it runs only after the register has given up the logs.
- **Fix:** The command first asks the controller for a forecast, which applies the recovery to a copy of the state and runs the salvage's own
  comparison (`roles/controller/disaster_recovery/salvage_forecast.cpp`). It records nothing unless every forecast loss is accepted.
- **Rejected:** Undoing the forced recovery when logs return. Copies and metadata may have followed the new timeline by then.
- **Tests:** `test_listing_a_loss_gives_up_no_log` and `LossForecast.*`.
- **Cost:** A new request, and 1 to 2 s for the command. A team that is down and reads the lost group can no longer be deferred: it must return, or its
  loss be accepted.
- **Later:** The recovery [repeats the forecast](bug-recover-check-is-not-atomic.md) itself.
