# A watch kept a stalled connection

- **Found by:** a model that tested the clients (`watch_is_late_after_partition`).
- **Symptom:** after a partition of 72 s, a watch fired about 40 s late.
- **Cause:** watch streams are not monitored, so each renewal used the same connections, on which TCP had backed off.
- **Fix:** a client's unmonitored request keeps the connection monitored until the next frame arrives.
- **Test:** `ClientLink.WatchClosesSilentConnections`.
- **Cost:** one ping on an otherwise silent connection for each renewal.
