# Undecodable requests stalled every node

- **Found by:** a model that tested tenants and credentials (`malformed_requests_stall_nodes`).
- **Symptom:** a read-only credential delayed another tenant by about 10 s, and caused recoveries.
- **Cause:** each failed decode throws an exception, and the connection stayed open, so one turn decoded up to 20,000 such frames
  for each of 64 connections.
- **Fix:** the first undecodable request of a client gets its error, and closes the connection. Nodes keep theirs.
- **Test:** `ClientIsolation.UndecodableRequestClosesTheConnectionOfAClient` fails without the fix.
- **Cost:** the other calls on that connection fail with `connection_failed`. Valid frames remain bounded only by one buffer for
  each connection and turn.
