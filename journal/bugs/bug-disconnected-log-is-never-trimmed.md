# A log that the controller could not connect to was never trimmed

- **Found by:** a model that read the code.
- **Cause:** Trims use the controller's connection to the log. The log's heartbeats and the commits use others, so no detector reacted.
- **Fix:** After 60 s without that connection, the log's node gets a link fault, and a recovery replaces it if the new roles pass their link check.
- **Rejected, by reading:** A resignation. If the log's machine refuses every new connection, no successor could recruit it either.
- **Cost:** One recovery. Without a reachable spare, the log stays untrimmed.
- **Tests:** `GrayFailure.LogToWhichTheControllerCannotConnect*`; the first fails without the fix.
