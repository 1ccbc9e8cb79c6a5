# Repeated claims waited for over 5 s beyond `claim_wait_ms`

- **Found by:** a model that read the claims of 0.5.0.
- **Symptom:** while other consumers held every row in turn, a read did not return after the documented time.
- **Cause:** the node limits the wait of one request. A read sends further ones after a lapse, after an empty answer and at another replica.
- **Fix:** the client limits all of them together, and then reads without a claim.
- **Test:** `Claims.RepeatedLapsesDoNotExtendTheWait`.
- **Cost:** one timer for each claiming read.
