# One administrative application excludes the operator at the connection limit

- **Found by:** a model that tested the clients.
- **Symptom:** With one connection for each tenant and one administrative application, `status` and `credential revoke` could not
  connect.
- **Cause:** Only the first connection of the administrators displaced a tenant's only connection.
- **Fix:** Administrators displace connections, and lose none, up to an eighth of the limit and at most 16.
- **Test:** `ClientLimitsTest.AdministratorsGetAndKeepAnEighthOfTheConnections` fails without it. The case passes on real
  processes.
- **Cost:** Up to 15 more connections are unavailable to tenants. Sixteen administrative connections can still exclude a further
  one.
