# A reload accepted a key that TLS 1.3 cannot use

- **Symptom:** A renewed node credential with a valid chain and a key on secp256k1 was loaded, and no new connection succeeded.
- **Fix:** Each load runs a handshake in memory, up to the client's check of the key's signature. A list of permitted curves would have to follow OpenSSL and its configuration.
- **Test:** `test_nodes_keep_their_credential_if_tls_cannot_use_its_replacement`.
