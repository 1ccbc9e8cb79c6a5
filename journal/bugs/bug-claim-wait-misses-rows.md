# A waiting claim outlived its read version, or stayed at a lagging replica

**Found by** a model that tested the bindings, and did not write the code.

**Symptom.** With another read in flight, every attempt waited for all of `claim_wait_ms` and failed with `transaction_too_old`. If the tenant's first replica
could not reach the logs, its consumers missed pushes for 58 s.

**Cause.** The client checked once, for a version that had already arrived. The node sent heartbeats whatever its own version.

**Fix.** Any request of the attempt's read version ends the wait. A waiting request fails with `process_behind` once the node has fallen 1 s behind its clock.

**Tests.** `Claims.AnotherReadEndsTheWait` and `WaitingConsumersLeaveAReplicaThatReachesNoLog`.

**Cost.** A commit gap of over 1 s moves waiting consumers to another replica, which costs some conflicts.
