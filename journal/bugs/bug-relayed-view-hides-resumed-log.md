# A relayed view defeated the check for a log that resumed from a memory snapshot

- **Found by:** a model that tested the fixes of the recovery.
- **Symptom:** when the coordinators started some seconds apart, the recovery trusted the resumed log and lost an acknowledged
  commit.
- **Cause:** the recovery takes a reported view as proof that a process has outlasted the failure, but restarted nodes got the old
  view from the resumed machine.
- **Fix:** a process reports its view only once a controller has confirmed one.
- **Test:** `RestartedLogs.ViewFromAPeerDoesNotHideARestart` fails without the fix. The script passes.
- **Cost:** until then, peers send that process the view with each relayed heartbeat.
