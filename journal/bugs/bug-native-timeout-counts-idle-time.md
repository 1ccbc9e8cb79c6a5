# A new native transaction timed out after its thread had been idle

**Found by** a model that tested the clients.

**Symptom.** After 11 s outside `RealRuntime::run`, a new transaction with a timeout of 10 s failed at once.

**Cause.** Its start time was that of the event loop's last turn.

**Fix.** Timeouts use `Runtime::get_current_time`, which reads the clock while the loop is not running.

**Tests.** `CallOrder.TimeoutExcludesTheEarlierIdleTimeOfARealRuntime`.

**Cost.** None.
