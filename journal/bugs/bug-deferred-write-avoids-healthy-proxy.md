# A deferred blind write marked a healthy commit proxy as failed

- **Found by:** a model that tested the read reservations (`deferred_write_avoids_healthy_proxy`). A regression of 301125e.
- **Symptom:** a client could not reach one of two commit proxies. While one tenant's blind writes met read reservations, the commits of
  its other tenant stalled for 33 of 40 s.
- **Cause:** the proxy answered a deferred write with `unavailable`. The client then avoided that proxy for 5 s, and chose the unreachable one.
- **Fix:** the answer is `tenant_locked`, on which clients of every release resend without avoiding the proxy. Applications do not see it.
  The stall is now 7.5 s, as the tester measured without reservations.
- **Test:** `HeldConflicts.DeferredBlindWriteDoesNotReportAProxyFailure` fails without the fix. It checks only the error code.
- **Cost:** `tenant_locked` has a second meaning on the wire.
