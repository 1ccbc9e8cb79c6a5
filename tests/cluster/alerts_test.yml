# Input for `promtool test rules`.
rule_files: [../../packaging/alerts.yml]

tests:
  - name: a healthy cluster raises no alert, through a change of the controller
    interval: 1m
    input_series:
      - { series: 'up{job="cirruskv",instance="a"}', values: 1x30 }
      - { series: 'cirruskv_cluster_available{instance="a"}', values: 1x9 stale }
      - { series: 'cirruskv_cluster_available{instance="b"}', values: _x10 1x20 }
      - { series: 'cirruskv_cluster_fully_replicated{instance="b"}', values: _x10 0x5 1x14 }
      - { series: 'cirruskv_node_healthy{instance="a"}', values: 1x9 0 1x19 }
      - { series: 'cirruskv_node_generation{instance="a"}', values: 2x9 3x20 }
      - { series: 'cirruskv_coordinator_can_vote{instance="a"}', values: 1x30 }
      - { series: 'cirruskv_backup_lag_seconds{instance="a"}', values: 1x9 70 1x19 }
      - { series: 'cirruskv_backup_window_open{instance="a"}', values: 0x3 1x26 }
      - { series: 'cirruskv_distributor_expiry_suspended_tenants{instance="a"}', values: 1x5 0x24 }
      - { series: 'cirruskv_controller_clock_disagreement_seconds{instance="a"}', values: 0x30 }
      - { series: 'cirruskv_node_disk_available_bytes{instance="a"}', values: 50x30 }
      - { series: 'cirruskv_node_disk_capacity_bytes{instance="a"}', values: 100x30 }
      - { series: 'cirruskv_rate_limiter_limited_team_count{instance="a"}', values: 0x30 }
      - series: 'cirruskv_node_credential_expiry_timestamp_seconds{instance="a"}'
        values: 9000000x30
      - series: 'cirruskv_commit_proxy_logging_seconds_bucket{instance="b",le="0.004"}'
        values: 0+999x30
      - series: 'cirruskv_commit_proxy_logging_seconds_bucket{instance="b",le="0.256"}'
        values: 0+1000x30
      - series: 'cirruskv_commit_proxy_logging_seconds_bucket{instance="b",le="+Inf"}'
        values: 0+1000x30
      - series: 'cirruskv_commit_proxy_queue_seconds_bucket{instance="b",le="0.004"}'
        values: 0+999x30
      - series: 'cirruskv_commit_proxy_queue_seconds_bucket{instance="b",le="0.256"}'
        values: 0+1000x30
      - series: 'cirruskv_commit_proxy_queue_seconds_bucket{instance="b",le="+Inf"}'
        values: 0+1000x30
      - series: 'cirruskv_read_version_proxy_confirmation_seconds_bucket{instance="b",le="0.004"}'
        values: 0+999x30
      - series: 'cirruskv_read_version_proxy_confirmation_seconds_bucket{instance="b",le="0.256"}'
        values: 0+1000x30
      - series: 'cirruskv_read_version_proxy_confirmation_seconds_bucket{instance="b",le="+Inf"}'
        values: 0+1000x30
      - series: 'cirruskv_storage_reads_total{instance="b"}'
        values: 0+100000x30
      - series: 'cirruskv_storage_read_load_seconds_count{instance="b"}'
        values: 0+100x30
      - series: 'cirruskv_storage_read_load_seconds_bucket{instance="b",le="0.064"}'
        values: 0+50x30
      - series: 'cirruskv_storage_read_version_wait_seconds_count{instance="b"}'
        values: 0+9x30
      - series: 'cirruskv_storage_read_version_wait_seconds_bucket{instance="b",le="0.064"}'
        values: 0+9x30
      - series: 'cirruskv_cluster_full_teams{instance="b"}'
        values: 0x30
      - series: 'cirruskv_tenant_stored_bytes{tenant="shop"}'
        values: 50x30
      - series: 'cirruskv_tenant_storage_quota_bytes{tenant="shop"}'
        values: 100x30
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'up{job="cirruskv",instance="a"}', values: 0x30 }
      - { series: 'cirruskv_cluster_available{instance="b"}', values: 0x30 }
      - { series: 'cirruskv_cluster_fully_replicated{instance="b"}', values: 0x30 }
      - { series: 'cirruskv_node_healthy{instance="b"}', values: 0x30 }
      - { series: 'cirruskv_node_generation{instance="b"}', values: 2+1x30 }
      - { series: 'cirruskv_coordinator_can_vote{instance="b"}', values: 0x30 }
      - { series: 'cirruskv_node_disk_available_bytes{instance="b"}', values: 10x30 }
      - { series: 'cirruskv_node_disk_capacity_bytes{instance="b"}', values: 100x30 }
      - { series: 'cirruskv_rate_limiter_limited_team_count{instance="b"}', values: 1x30 }
      - series: 'cirruskv_node_credential_expiry_timestamp_seconds{instance="b"}'
        values: 86400x30
      - series: 'cirruskv_commit_proxy_logging_seconds_bucket{instance="b",le="0.004"}'
        values: 0+900x30
      - series: 'cirruskv_commit_proxy_logging_seconds_bucket{instance="b",le="0.256"}'
        values: 0+1000x30
      - series: 'cirruskv_commit_proxy_logging_seconds_bucket{instance="b",le="+Inf"}'
        values: 0+1000x30
      - series: 'cirruskv_commit_proxy_queue_seconds_bucket{instance="b",le="0.004"}'
        values: 0+900x30
      - series: 'cirruskv_commit_proxy_queue_seconds_bucket{instance="b",le="0.256"}'
        values: 0+1000x30
      - series: 'cirruskv_commit_proxy_queue_seconds_bucket{instance="b",le="+Inf"}'
        values: 0+1000x30
      - series: 'cirruskv_read_version_proxy_confirmation_seconds_bucket{instance="b",le="0.004"}'
        values: 0+900x30
      - series: 'cirruskv_read_version_proxy_confirmation_seconds_bucket{instance="b",le="0.256"}'
        values: 0+1000x30
      - series: 'cirruskv_read_version_proxy_confirmation_seconds_bucket{instance="b",le="+Inf"}'
        values: 0+1000x30
      - series: 'cirruskv_storage_reads_total{instance="b"}'
        values: 0+1000x30
      - series: 'cirruskv_storage_read_load_seconds_count{instance="b"}'
        values: 0+100x30
      - series: 'cirruskv_storage_read_load_seconds_bucket{instance="b",le="0.064"}'
        values: 0+50x30
      - series: 'cirruskv_storage_read_version_wait_seconds_count{instance="b"}'
        values: 0+9x30
      - series: 'cirruskv_storage_read_version_wait_seconds_bucket{instance="b",le="0.064"}'
        values: 0+9x30
      - series: 'cirruskv_cluster_full_teams{instance="b"}'
        values: 1x30
      - series: 'cirruskv_tenant_stored_bytes{tenant="shop"}'
        values: 95x30
      - series: 'cirruskv_tenant_storage_quota_bytes{tenant="shop"}'
        values: 100x30
      - { series: 'cirruskv_backup_lag_seconds{instance="b"}', values: 0+60x30 }
      - { series: 'cirruskv_backup_window_open{instance="b"}', values: 0x30 }
      - { series: 'cirruskv_distributor_expiry_suspended_tenants{instance="b"}', values: 1x30 }
      - series: 'cirruskv_controller_clock_disagreement_seconds{instance="b"}'
        values: 0x20 -5 0x9
      - { series: 'cirruskv_backup_failing{instance="b"}', values: 1x30 }
      - { series: 'cirruskv_backup_suspended{instance="b"}', values: 1x30 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 21 }]

  - name: a stopped backup raises an alert
    interval: 1m
    input_series:
      - { series: 'cirruskv_backup_window_open{instance="a"}', values: 1x5 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="CirrusKVBackupStopped",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a backup with unknown windows is failing, not stopped
    interval: 1m
    input_series:
      - { series: 'cirruskv_backup_window_open{instance="a"}', values: 1x5 stale }
      - { series: 'cirruskv_backup_failing{instance="b"}', values: _x5 1x25 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname=~"CirrusKVBackup.*",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{ labels: '{alertname="CirrusKVBackupFailing"}', value: 1 }]

  - name: a cluster without a controller is unavailable
    interval: 1m
    input_series:
      - { series: 'cirruskv_cluster_available{instance="a"}', values: 1x5 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="CirrusKVUnavailable",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{ labels: "{}", value: 1 }]
