# promtool test rules deploy/alerts_test.yml
rule_files:
  - alerts.yml

tests:
  - name: one node that lags behind raises nothing
    interval: 1m
    input_series:
      - { series: 'gyre_freshness_seconds{job="gyre", instance="a"}', values: 0.2x30 }
      - { series: 'gyre_freshness_seconds{job="gyre", instance="b"}', values: 0+60x30 }
      - { series: 'gyre_cluster_has_quorum{job="gyre", instance="a"}', values: 1x30 }
      - { series: 'gyre_cluster_has_quorum{job="gyre", instance="b"}', values: 0x30 }
      - { series: 'up{job="gyre", instance="a"}', values: 1x30 }
      - { series: 'gyre_checkpoint_age_seconds{job="gyre", instance="a"}', values: 3x30 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 30m, exp_samples: [] }

  - name: a lost quorum raises the critical alerts
    interval: 1m
    input_series:
      - { series: 'gyre_freshness_seconds{job="gyre", instance="a"}', values: 0+60x30 }
      - { series: 'gyre_cluster_has_quorum{job="gyre", instance="a"}', values: 0x30 }
      - { series: 'up{job="gyre", instance="a"}', values: 1x30 }
      - { series: 'gyre_checkpoint_age_seconds{job="gyre", instance="a"}', values: 0+60x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="GyreResultsStale"}', value: 1 }
          - { labels: '{alertname="GyreNoQuorum"}', value: 1 }

  - name: missing series raise the alerts that their values would
    interval: 1m
    input_series:
      - { series: 'up{job="gyre-restarted", instance="a"}', values: 1x30 }
      - { series: 'up{job="gyre-stopped", instance="a"}', values: 0x30 }
      - { series: 'gyre_freshness_seconds{job="gyre-without-checkpoint", instance="a"}', values: 0.2x30 }
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", alertname!="GyreNodeDown"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="GyreNoQuorum", job="gyre-restarted"}', value: 1 }
          - { labels: '{alertname="GyreNoQuorum", job="gyre-stopped"}', value: 1 }
          - { labels: '{alertname="GyreCheckpointOld", job="gyre-without-checkpoint"}', value: 1 }

  - name: each lasting degradation raises its warning
    interval: 1m
    input_series:
      - { series: 'gyre_freshness_seconds{job="gyre", instance="a"}', values: 2x30 }
      - { series: 'gyre_completion_lag_seconds_bucket{job="gyre", instance="a", le="1"}', values: 0+300x30 }
      - { series: 'gyre_completion_lag_seconds_bucket{job="gyre", instance="a", le="2.5"}', values: 0+600x30 }
      - { series: 'gyre_completion_lag_seconds_bucket{job="gyre", instance="a", le="+Inf"}', values: 0+600x30 }
      - { series: 'gyre_cluster_redundancy_full{job="gyre", instance="a"}', values: 0x30 }
      - { series: 'up{job="gyre", instance="b"}', values: 0x30 }
      - { series: 'gyre_cluster_nodes{job="gyre", instance="a", state="slow"}', values: 1x30 }
      - { series: 'gyre_checkpoint_age_seconds{job="gyre", instance="a"}', values: 0+60x30 }
      - { series: 'gyre_http_requests_total{job="gyre", instance="a", route="POST /v1/events", status="429"}', values: 0+5x30 }
      - { series: 'gyre_checkpoint_corrupt_runs_total{job="gyre", instance="a"}', values: 0x10 1x20 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing", severity="warning"})', eval_time: 30m, exp_samples: [{ value: 7 }] }

  - name: a snapshot raises its warning only if its retry fails too
    interval: 1m
    input_series:
      - { series: 'gyre_snapshot_failed{job="gyre", instance="a"}', values: 1x8 0x1 1x10 }
      - { series: 'gyre_snapshot_failed{job="gyre-recovered", instance="b"}', values: 1x2 0x18 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing", alertname="GyreSnapshotFailing"})
        eval_time: 12m
        exp_samples: [{ labels: '{job="gyre"}', value: 1 }]

  - name: an erasure raises its warning only if it stays overdue
    interval: 1m
    input_series:
      - { series: 'gyre_erasure_overdue{job="gyre", instance="a"}', values: 1x8 0x1 1x30 }
      - { series: 'gyre_erasure_overdue{job="gyre-recovered", instance="b"}', values: 1x10 0x30 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing", alertname="GyreErasureOverdue"})
        eval_time: 32m
        exp_samples: [{ labels: '{job="gyre"}', value: 1 }]

  - name: disk and memory that run out after 100 hours raise alerts long before
    interval: 5m
    input_series:
      - { series: 'gyre_disk_usable_bytes{job="gyre", instance="a"}', values: 1200-1x1200 }
      - { series: 'gyre_disk_size_bytes{job="gyre", instance="a"}', values: 1200x1200 }
      - { series: 'gyre_memory_resident_bytes{job="gyre", instance="a"}', values: 0+1x1200 }
      - { series: 'gyre_memory_limit_bytes{job="gyre", instance="a"}', values: 1500x1200 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 24h, exp_samples: [] }
      - { expr: 'count(ALERTS{alertstate="firing", alertname="GyreDiskFilling"})', eval_time: 30h, exp_samples: [{ value: 1 }] }
      - { expr: 'count by (severity) (ALERTS{alertstate="firing"})', eval_time: 78h, exp_samples: [{ labels: '{severity="warning"}', value: 2 }] }
      - { expr: 'count(ALERTS{alertstate="firing", severity="critical"})', eval_time: 96h, exp_samples: [{ value: 2 }] }
