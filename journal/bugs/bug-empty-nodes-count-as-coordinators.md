# Empty nodes replaced the confirmation of a credential

- **Found by:** a model that tested the code.
- **Symptom:** With two of three coordinators wiped, a revoked administrator ran `force-coordinators` and `recover`, and read rows.
- **Cause:** The lease counted any answer from a coordinator's address.
- **Fix:** The list of revocations carries the sender's node id, and only the ids of the membership count. A node that knows no membership accepts `create`, but no forced command.
- **Tests:** `LostRevocation.EmptyNodesAtTheCoordinatorsAddressesReplaceNoConfirmation`.
- **Cost:** 8 bytes in each reply. A node of version 0.4.0 sends no id, and counts by its address.
