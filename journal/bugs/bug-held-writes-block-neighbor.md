# Deferred blind writes delayed other tenants' large commits

- **Found by:** a model that tested the read reservations (`held_writes_block_neighbor`). A regression of 301125e.
- **Symptom:** while blind writes of 1 MB in three tenants waited for read reservations, a fourth tenant's commits of 1 MB took up to 2.1 s.
- **Cause:** the proxy frees a rejected request and holds its reply for up to 3 s. The request's memory reservation lasted until that reply,
  and its payload counted towards the client limits. Held `not_committed` replies had the same defect.
- **Fix:** at each conflict, the proxy releases the payload's count and ends the memory reservation. Clients need no change.
- **Test:** `LargeCommitStarvation.DeferredBlindWritesOccupyNoMemory` fails without either half of the fix.
- **Cost:** one message within the process for each large commit with a conflict. Held commits no longer keep their tenant's other large
  commits in the clients, so more of those can be uploaded and rejected.
