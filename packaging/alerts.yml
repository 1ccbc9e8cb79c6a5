# Prometheus alert rules. They expect one scrape job named `cirruskv` for the nodes of one cluster.
groups:
  - name: cirruskv
    rules:
      - alert: CirrusKVUnavailable
        # Only the controller's node reports the cluster, so an absent series is an outage too.
        expr: max(cirruskv_cluster_available) == 0 or absent(cirruskv_cluster_available)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The cluster does not serve transactions. Run `cirruskv status`.

      - alert: CirrusKVUnderReplicated
        expr: max(cirruskv_cluster_fully_replicated) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Some data has lacked a replica for 15 minutes. Add a machine.

      - alert: CirrusKVNodeDown
        expr: up{job="cirruskv"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: CirrusKVNodeUnhealthy
        expr: cirruskv_node_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unhealthy. Its /health page names the cause."

      - alert: CirrusKVFrequentRecoveries
        expr: max(changes(cirruskv_node_generation[15m])) > 5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Recoveries keep recurring. See `recovery_started` in the controller's log.

      - alert: CirrusKVCoordinatorCannotVote
        expr: cirruskv_coordinator_can_vote == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has restarted and reaches too few coordinators to vote."

      - alert: CirrusKVDiskSpaceLow
        expr: cirruskv_node_disk_available_bytes / cirruskv_node_disk_capacity_bytes < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free."

      - alert: CirrusKVWritesThrottled
        expr: max(cirruskv_rate_limiter_limited_team_count) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A storage team cannot keep up with its writes.

      - alert: CirrusKVSlowCommits
        expr: >-
          histogram_quantile(0.99, sum by (le, instance)
            (rate(cirruskv_commit_proxy_resolution_seconds_bucket[5m]))) > 0.1
          or
          histogram_quantile(0.99, sum by (le, instance)
            (rate(cirruskv_commit_proxy_logging_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of a commit stage at {{ $labels.instance }} exceeds 100 ms."

      - alert: CirrusKVCommitsQueued
        expr: >-
          histogram_quantile(0.99, sum by (le, instance)
            (rate(cirruskv_commit_proxy_queue_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Commits queue at {{ $labels.instance }}. See the heaviest tenants."

      - alert: CirrusKVSlowReadVersions
        expr: >-
          histogram_quantile(0.99, sum by (le, instance)
            (rate(cirruskv_read_version_proxy_queue_seconds_bucket[5m]))) > 0.05
          or
          histogram_quantile(0.99, sum by (le, instance)
            (rate(cirruskv_read_version_proxy_confirmation_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of a read version stage at {{ $labels.instance }} exceeds 50 ms."

      - alert: CirrusKVSlowReads
        # The histograms omit the reads that are answered at once, so a quantile would mislead.
        expr: >-
          (rate(cirruskv_storage_read_load_seconds_count[5m])
            + rate(cirruskv_storage_read_version_wait_seconds_count[5m])
            - ignoring (le) rate(cirruskv_storage_read_load_seconds_bucket{le="0.064"}[5m])
            - ignoring (le) rate(cirruskv_storage_read_version_wait_seconds_bucket{le="0.064"}[5m]))
          / rate(cirruskv_storage_reads_total[5m]) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the reads at {{ $labels.instance }} take more than 64 ms."

      - alert: CirrusKVGrowthRefused
        expr: max(cirruskv_cluster_full_teams) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A storage team is almost full, or keeps nearly full logs from being trimmed. `cirruskv status` names the refused tenants.

      - alert: CirrusKVTenantNearStorageQuota
        expr: max by (tenant) (cirruskv_tenant_stored_bytes / cirruskv_tenant_storage_quota_bytes) > 0.9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The tenant in this alert's label uses over 90% of its storage quota.

      - alert: CirrusKVBackupLagging
        # The role moves with the distributor, which must not restart the timer.
        expr: max(cirruskv_backup_lag_seconds) > 60
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: New commits are not restorable. `cirruskv backup status` shows the cause.

      - alert: CirrusKVBackupHasNoWindow
        # There is no lag until the first snapshot pass has completed.
        expr: max(cirruskv_backup_window_open) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The backup has no open window. `cirruskv backup status` shows its snapshot pass.

      - alert: CirrusKVBackupFailing
        # A failing retention or later snapshot pass causes no lag.
        expr: max(cirruskv_backup_failing) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The backup reports an error. `cirruskv backup status` shows it.

      - alert: CirrusKVBackupSuspended
        expr: max(cirruskv_backup_suspended) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The backup writes nothing until it is started again. `cirruskv status` shows why.

      - alert: CirrusKVBackupStopped
        # Only a cluster that has had a backup is expected to have one. A manager that has not
        # read the store yet omits window_open, but exports failing.
        expr: count(present_over_time(cirruskv_backup_window_open[30d])) unless count(cirruskv_backup_window_open or cirruskv_backup_failing)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The backup has stopped. Run `cirruskv backup start`.

      - alert: CirrusKVExpirySuspended
        expr: max(cirruskv_distributor_expiry_suspended_tenants) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: No key of a restored tenant expires. `cirruskv status` names it and the remedy.

      - alert: CirrusKVClockStep
        # The cluster accepts a lasting step after a minute, which ends the disagreement.
        expr: >-
          max(max_over_time(cirruskv_controller_clock_disagreement_seconds[15m])) > 0
          or min(min_over_time(cirruskv_controller_clock_disagreement_seconds[15m])) < 0
        labels: { severity: warning }
        annotations:
          summary: The coordinators' wall clocks have stepped. Check the time servers.

      - alert: CirrusKVCredentialExpiresSoon
        expr: cirruskv_node_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 30 days."
