# A salvage waited twice for storage nodes

- **Found by** a model that tested `recover` with several log groups.
- **Symptom.** After the loss of the metadata's log group, `recover --without-logs` took 62 s although every storage node ran (5 of 5). The documented wait is 30 s.
- **Cause.** The wait for restarting nodes and the wait for closing copies shared one deadline, which stranding a copy extended.
- **Fix.** Each wait has its own deadline.
- **Test.** `LossForecastOfTwoGroups.SalvageWaitsOnceForStorageNodesAfterTheLossOfTheMetadata` fails without it. On real processes, the command takes 32 s (2 of 2).
- **Cost.** In that case, a storage node that starts between 30 and 60 s late now misses the salvage, as it does with one log group.
