# Quotas lapsed while their roles did not answer

**Found by** the model that wrote the quotas, which listed it as a limit.

**Symptom.** In the simulator, a quota of 100 reads/s admitted 302 with the rate limiter cut off. With the distributor cut off for 10 s, a storage
quota of 3 MB admitted 12 MB.

**Cause.** Without a reply, each role applied the whole rate quota. Commit proxies sent their write counts one-way, and took the absence of a verdict for consent.

**Fix.** Without a reply, a role takes an equal share. A proxy asks the distributor for an answer whenever a tenant has written 1% of its storage
quota, and pauses that tenant's growth with `server_overloaded` while none arrives. The request exists in 0.2.0 too.

**Tests.** `QuotaEnforcement.RateQuotasHoldWithoutTheRateLimiter`, `QuotaEnforcement.StorageQuotaHoldsWithoutTheDistributor`.

**Cost.** During such an outage, a tenant with uneven traffic gets less than its rate quota, and a fast writer waits even if it is far below its storage quota.
The distributor gets up to five more requests a second from each proxy.
