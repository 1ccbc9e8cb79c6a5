# A cluster with TLS sent its rows in plaintext to a remote store

- **Found by:** a model that tested the code.
- **Symptom:** `backup start` accepted an `http://` endpoint on another machine, without a key.
- **Cause:** Nothing compared the endpoint with the security of the cluster.
- **Fix:** `backup start`, `tenant export` and the controller refuse it. A running backup keeps its endpoint, and restores read from any.
- **Tests:** `BackupProtection.*`, `test_cluster_with_tls_sends_no_plaintext_to_a_remote_store`.
- **Cost:** Such a store needs `--key-file` for new backups and exports.
