# `recover` put each controller into an endless loop

- **Found by** a model that tested the operator's tools.
- **Symptom.** A cluster with two log groups was restored, and the logs of the metadata's group were 2 s older than the others. `recover` made the controller spin,
  and then each successor, until none was left.
- **Cause.** The forecast copied the last generation's groups into its hypothetical next one, including the versions at which they end. A cursor that reached that generation
  skipped to the begin of its successor, which it read past the end of a vector. Whether it looped depended on that memory.
- **Fix.** The forecast copies only the replicas, as a real recovery has no other field either. No other code copies a group into a new generation. The cursor asserts that the successor exists.
- **Test.** `LossForecastOfTwoGroups.EndsIfTheLogsOfTheMetadataAreOlderThanTheOthers` fails at that assertion without the fix. On real processes, 4 of 4 restores serve their data.
- **Cost.** None.
