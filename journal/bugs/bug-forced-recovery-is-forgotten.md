# `recover` exited 0 and was forgotten

- **Found by** a model that tested leads on the operator's tools.
- **Symptom.** The replacement log nodes started 30 s after `recover --accept-data-loss`, and the recovery waited for the lost logs again.
- **Cause.** The request existed only in the memory of a controller, which resigns when it has been blocked for 20 s.
- **Fix.** The controller writes the request to the register before it replies, with the version that each log group can supply. Ending
  below that version needs the command again, so a lasting request does not accept a later, larger loss. A request that cannot be
  written, for example because no log of a group answers, fails and is withdrawn.
- **Tests.** `RestartedLogs.ForcedRecoverySurvivesTheController`, `.ForcedRecoveryLosesNoMoreThanTheOperatorAccepted` and
  `.FailedCommandForcesNothingLater`.
- **Cost.** One more write of the register, and one new field in it, which a controller of 0.2.0 ignores.
