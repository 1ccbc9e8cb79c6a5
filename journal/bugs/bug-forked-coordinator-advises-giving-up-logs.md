# A controller of a forked history briefly advises giving up the logs

- **Found by** `ForkWithOneCoordinator.IsRecordedAndNeverAdvisesToGiveUpTheLogs`, after an unrelated change altered its timing.
- **Symptom.** For about 0.6 simulated seconds, `status` advises `recover --without-logs`, although all logs of the served history are intact.
- **Cause.** One coordinator of a later incarnation claimed the register, read its own value, and fenced logs that no node had. Only the other coordinators' registrations show the fork, and none had arrived.
- **Fix.** Until a majority of the coordinators has registered, a blocked fence says that it waits for them.
- **Test.** The same one, with a restart.
