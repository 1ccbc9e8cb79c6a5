# The simulated operator did not run `recover`

- **Found by:** seed 930001396 at bcf4efca. The fault was in the test.
- **Symptom:** After an emptied log disk and a power loss of all nodes, the cluster waited for `recover`, as documented. The simulated operator never ran it, so the liveness check failed.
- **Cause:** That operator acts only if the newest register value names a lost log. It took an uncommitted value without that log from its writer, which was no coordinator.
- **Fix:** It reads a value only from that value's voters.
- **Test:** At bcf4efca, the seed fails without this change, and passes with it.
- **Cost:** None in the product.
