# A deletion with old reads got `tenant_not_empty`

- **Cause.** The reads were checked after the refusal, and a check that failed for its age was ignored, because in a long queue every such check expires.
- **Fix.** The delta that locks the tenant checks the reads too. No key changes after the lock, so the refusal is serializable there. A check of the age on
  arrival would have missed reads that grow old in the queue.
- **Tests.** `test_old_read_precedes_tenant_not_empty` replaces the expected failure, and `test_refusal_is_final_if_its_reads_are_too_old_to_check`, which asserted the bug.
