# Each connection to an alias looked its name up every second

- **Symptom:** five aliased coordinators caused five lookups a second in each client, each on a new thread.
- **Cause:** a server that announces another address is either an alias or the new owner of a stale IP address, and only the name
  server can tell which.
- **Fix:** the interval is a sixteenth of the connection's age, from 1 s to 60 s, and the threads are reused. An answer that stays stale
  for 60 s is now noticed up to 3.75 s late instead of 1 s. Doubling the interval would have made that 60 s.
- **Test:** `HostResolver.UnchangedAliasIsLookedUpOnceAMinute`.
