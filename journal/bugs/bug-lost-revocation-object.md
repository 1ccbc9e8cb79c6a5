# A backup that had lost a revocation passed its verification

- **Found by:** a model that tested an earlier fix.
- **Symptom:** After the loss of an object below `revocations/`, `backup verify` succeeded, and a restore accepted the revoked administrator.
- **Cause:** The writer never looked at the objects again, and no manifest referred to them.
- **Fix:** Each manifest has the number of ids. The writer checks the objects every 10 s, and writes lost ids again. `backup verify` and `restore` compare the number; a restore also counts the ids of the `.revoked` file.
- **Tests:** `LostRevocation.BackupHasAllRevocationsAndReplacesLostOnes`.
- **Cost:** With TLS, one listing and one read every 10 s. A number cannot prove that the file has the lost ids.
