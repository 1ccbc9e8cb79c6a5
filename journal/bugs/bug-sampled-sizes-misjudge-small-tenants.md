# Sampled sizes refuse small tenants, and refusals end slowly

**Found by** models that tested 0.4.0: `small_tenants_get_false_quota_error`, `cleared_tenants_stay_refused`, `quota_alert_misses_small_tenant` and `clones_exceed_feed_limit`.

| Symptom | Cause | Fix |
|---|---|---|
| Tenants with a tenth of their quota got `storage_quota_exceeded`. | One sampled unpersisted row stands for 32 KiB. | Before a size of up to 8 MiB refuses a tenant, the replicas count its rows. |
| Among 4,000 refused tenants, a clear took effect only after up to 30 s. | Only a rotation of 256 tenants in 2 s measured them. | A refused tenant with a commit is in each of the next eight checks. |
| With overwrites, a small tenant stayed refused for 27 s after a clear (`small_tenant_stays_refused_below_quota`). | An estimate lacks unpersisted clears. | Those checks count up to 8 MiB of such tenants exactly. |
| The quota alert missed small tenants. | Only the 20 largest had metrics. | Up to 20 others above 80% of their quota follow them. |
| Clones exceeded the cluster's limit of feeds. | Only `feed create` checked it. | The publication of a restore calls the same check. |

Counting every small tenant in every measurement was rejected: a busy tenant near its quota is measured up to 25 times a second. A statistical lower bound would have biased `tenant list --sizes`.

Above 8 MiB the sample still decides. By arithmetic, its standard error is 6% for 8 MiB of unpersisted rows, and falls with their square root.

**Tests.** `QuotaScenario.SamplingErrorRefusesNoSmallTenantAndAClearEndsARefusal` and `QuotaScenario.StatusListsASmallTenantNearItsQuotaBesideTheLargest`.
