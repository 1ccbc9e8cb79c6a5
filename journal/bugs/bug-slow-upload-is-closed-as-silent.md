# A connection is closed as silent while its upload progresses

- **Found by:** a model that tested the [fix for TCP's backoff](bug-connections-stay-in-backoff.md) (`upload_is_closed_as_silent`). The bug is older than that fix.
- **Symptom:** With TLS and an uplink of 2 Mbit/s, a commit of 630 KB lost its connection 3 to 12 times, and took 13 s or more instead of 2.6 s.
- **Cause:** The client sees progress only when a blocked write resumes. The kernel's send buffer drained unobserved, and the ping waited behind it.
- **Fix:** The server sends a pong every 0.5 s while the bytes of one frame keep arriving. That also helps earlier clients.
- **Test:** `SlowUpload.KeepsItsConnectionWhileTheServerReceivesIt`.
