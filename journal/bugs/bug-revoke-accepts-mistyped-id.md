# `credential revoke` reported success for a mistyped id

- **Found by:** a model that tested the code.
- **Symptom:** It printed `Revoked`, and the leaked credential stayed valid.
- **Cause:** Any 16 hexadecimal digits were an id.
- **Fix:** An id that `issued-credentials.txt` lacks is still revoked, but the command does not print `Revoked` for it, and exits with 1.
- **Tests:** `test_unlisted_id_is_refused_but_not_reported_as_revoked`.
- **Cost:** A script that revokes by id needs that list, or the certificate.
- **Rejected:** A refusal would leave the leaked credential of another authority valid, or need an option that skips the check.
