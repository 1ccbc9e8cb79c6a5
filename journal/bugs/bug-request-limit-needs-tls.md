# Without TLS a node took requests above 32 MiB

- **Found by:** a model that tested the code.
- **Symptom:** A request of 36 MB was accepted.
- **Cause:** The limit depended on the scope, which is `node` for every peer without TLS.
- **Fix:** It applies to every client connection.
- **Tests:** `ClientLimitsTest.RequestSizeOfAClientIsLimitedWithoutTls`.
- **Cost:** None.
