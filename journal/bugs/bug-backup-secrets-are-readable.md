# Other users and administrators could read the backup's secrets

- **Found by:** a model that tested the code.
- **Symptom:** In a data directory with mode 0755, the user `nobody` read the S3 secret. Four replies to administrators had it too, with the key.
- **Cause:** Files had mode 0644, and those replies copied the whole configuration.
- **Fix:** A node creates its files with mode 0600, and restricts its existing entries at its start. The replies are redacted.
- **Tests:** `test_node_keeps_its_files_private_in_an_existing_directory`, `MessageGuard.NoReplyToAnAdministratorHasASecretOfTheBackup`.
- **Cost:** None.
- **Limit:** The disks still hold the secrets in plaintext. After a power loss the backup must continue without an operator, so a node must derive them from what its machine stores. Whoever reads
  all of that can do the same. Encrypting them with `node.pem` would protect only a stolen data disk, which has the rows in plaintext anyway, and nodes may have different credentials.
