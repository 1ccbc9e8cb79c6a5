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

      - alert: CirrusKVCredentialExpiresSoon
        expr: cirruskv_node_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 30 days."
