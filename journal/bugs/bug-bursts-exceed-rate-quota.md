# Bursts exceeded a rate quota

**Found by** a model that tested tenants and credentials, and did not write the code.

**Symptom.** A tenant with a quota of 100 reads/s got 237 by pausing between bursts.

**Cause.** Each role lets an idle tenant use the whole quota, and nothing recorded what all roles had granted together.

**Fix.** Roles report the tokens that they grant. The rate limiter keeps an account for each rate, and reduces the shares until an excess is repaid.
Roles keep such a share through pauses. On real processes, the tenant then got 100 reads/s.

**Test.** `QuotaEnforcement.BurstsOfReadsStayWithinTheRateQuota`.

**Cost.** Three new fields. A first burst still passes at each role, and the tenant is slower afterwards. A new rate limiter starts without the accounts,
and nodes of 0.2.0 report no tokens.
