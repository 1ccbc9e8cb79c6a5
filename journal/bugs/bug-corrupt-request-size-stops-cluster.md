# One flipped bit in a request between nodes stops the cluster

- **Found by:** a model that tested the core.
- **Symptom:** Without TLS, a corrupt `payload_size` on the way to a log node made every recovery fail, for over 600 s.
- **Cause:** The server took all later requests for payload. The heartbeats of its open stream kept the caller from seeing
  silence, and only callers checked incomplete frames.
- **Fix:** The check moved into `Channel`, for both directions and whether or not a call is monitored. A server requests the ping
  with a pong that has a payload.
- **Test:** `IncompleteFrame.CorruptSizeOfARequestClosesTheConnection` fails if the caller does not answer that pong. The script
  passes.
- **Cost:** Both ends need 0.3.0; older callers ignore the pong. TLS connections no longer run the check.
