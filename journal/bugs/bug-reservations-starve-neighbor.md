# One tenant reserved a node's whole budget for large commits

- **Found by:** a model that tested tenants and credentials (`reservations_starve_neighbor`).
- **Symptom:** five transactions of 200 kB in another tenant took 44 to 54 s.
- **Cause:** the last permit of a `Semaphore` could exceed its capacity, and a reservation was clamped to 24 MiB, not to the
  tenant's budget.
- **Fix:** a permit is granted once it fits, and a reservation is clamped to the tenant's budget.
- **Test:** `ClientIsolation.TenantReservesAtMostHalfOfTheNodeBudget` fails without the fix.
- **Cost:** a tenant has two commits of 10 MB in flight at one node instead of three, and one instead of two at the smallest
  budget. Several tenants together can still fill the node's budget, for 5 s at a time.
