# TLS connections, and the requests of closed connections, were outside the memory limit

- **Found by:** the model that wrote the client limits named the gaps; the model that fixed them reproduced them.
- **Symptom:** with `--memory 512MiB`, 3,000 idle TLS connections raised a node from 32 to 156 MiB, and one frame of 1.5 MB on each to
  972 MiB. In the simulator, a tenant that reconnected after each request exceeded the limit with requests that a role still held.
- **Cause:** the limiter counted neither the buffers for ciphertext, which kept their size, nor a closed connection. The number of
  connections did not depend on `--memory`.
- **Fix:** those buffers count, and are freed with the others; the same run ends at 281 MiB. A node admits one TLS connection for each
  96 KiB of `--memory`. Requests of closed connections count against their tenant, whose new requests fail above its share of a quarter of the limit.
- **Tests:** `ClientLimitsTest.MemoryLimitCountsTlsBuffers`, `RequestsOfClosedConnectionsCountAgainstTheirTenant` and
  `test_node_refuses_tls_connections_beyond_its_memory` fail without the fix.
- **Cost:** the default memory admits 21,845 TLS connections instead of 32,768.
- **Remaining:** each tenant can exceed its share once, by what its open connections held. Storage does not shrink its own budget for connections.
