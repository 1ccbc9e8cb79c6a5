# Open streams took twice the memory limit of clients

- **Found by:** a model that tested tenants and credentials (`streams_exceed_memory_limit`).
- **Symptom:** 120,000 streams raised the resident size to 267 MiB with `--memory 256MiB`.
- **Cause:** a stream counted as 1 KiB, but took 1.6 to 2.1 KiB with the coroutine frames of its handler.
- **Fix:** each stream counts as 2.5 KiB towards the node's limit. The limits of one connection are unchanged.
- **Test:** `ClientIsolation.MemoryLimitCountsOver2KiBForEachOpenStream` fails without the fix.
- **Cost:** a limit of 512 MiB holds at most about 200,000 streams instead of 500,000. The figure is an estimate for all handlers,
  not a measurement of each.
