# Paused clients held their tenant's read slots

- **Found by:** a model that tested resource limits (`paused_client_blocks_reads`).
- **Symptom:** beside twelve stopped processes, a read of the same tenant timed out after 60 s.
- **Cause:** a read held its slot while it waited for room on its connection, without a timeout. A connection with unsent output
  never closed.
- **Fix:** that wait fails with `server_overloaded` after 5 s. A client's connection with unsent output and no traffic closes
  after 5 to 10 minutes.
- **Test:** `PausedClient.ReadsReleaseTheirSlotsWhileTheConnectionStaysFull` and
  `ClientIsolation.ServerClosesAConnectionWhoseRepliesStayUnread` fail without the fix.
- **Cost:** a client on a slow link retries the reads that waited 5 s. Paused clients can still delay their own tenant for that
  long.
