# A backup listed a window whose manifests were lost

- **Found by:** a model that tested the code.
- **Symptom:** After the store had lost its three newest manifests, each restore failed until the next snapshot, and the status showed no error.
- **Cause:** The manager appended to the manifest in its memory, and never read the store again.
- **Fix:** A manifest is written only after its predecessor and its objects have been read. `ChainAudit` finds older losses, unlists their versions and begins a pass. [The design](../backup-store-checks.md) has the alternatives.
- **Test:** `BackupLoss.*`. Seeds delete a recent manifest or object.
- **Cost:** Up to 16 reads a second. A loss in a long chain is found only after a round over all objects, at eight a second.
