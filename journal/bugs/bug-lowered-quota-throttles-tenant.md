# A tenant is throttled below a quota that has been lowered

- **Found by:** a model that tested the quotas.
- **Symptom:** The throttling lasted for up to 29 s.
- **Cause:** A role converted the usage that it had not reported yet into seconds of the new quota. The rate limiter accepts 10 s
  from each role, which for three replicas matches the 29 s. The role also repaid its own debt at the new rate.
- **Fix:** A change of a rate cancels both, as it already cancelled the excess in the rate limiter.
- **Test:** `RateQuotaShareTest.UsageUnderAnEarlierQuotaDoesNotCountAgainstALowerOne` fails without it.
- **Cost:** A change grants a new burst of 0.2 s.
