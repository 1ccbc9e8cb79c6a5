# A slow upload was sent again without end

- **Found by:** a model that tested recorded histories (`large_commit_never_completes`).
- **Symptom:** the commit of a blind write of 9 MB over 12 Mbit/s was pending after 75 s and 12 transmissions.
- **Cause:** each transmission expired, and only a read version bounded the loop in `Committer::commit`.
- **Fix:** the commit fails with `transaction_too_old` after three expired transmissions that no longer margin follows. The retry
  limit then applies.
- **Test:** `ClientLink.CommitFailsIfItsUploadOutlastsTheLongestExpiry`.
- **Cost:** a blind write can fail with this retryable error. An upload of over 5 s still cannot commit; that needs a protocol that
  sends the expiry after the body.
