# A forged manifest ended the process that read it

- **Found by:** a model that read the code.
- **Symptom:** A manifest with a valid checksum and pages above its pass's version reached an assertion of the restore. By reading, a state without windows or with overlapping ranges did so in the backup's node.
- **Cause:** The readers trusted whatever matched its checksum, which anyone who can write to a store without a key can compute.
- **Fix:** Each manifest, page table and mutation is checked for what its readers rely on, and otherwise counts as damaged.
- **Tests:** `ForgedManifest.*`.
- **Cost:** One comparison of keys for each restored mutation.
- **Limit:** No fuzzer reads backups. Only `--key-file` prevents forged rows.
