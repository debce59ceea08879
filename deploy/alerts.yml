# docs/runbook.md has a section for each alert.
groups:
  - name: gyre
    rules:
      # Remove this rule for a job with interval_ms = 0, whose epochs age until the next seal.
      - alert: GyreResultsStale
        expr: min by (job) (gyre_freshness_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node has a complete epoch that was sealed in the last 10 seconds.

      # A node without a quorum refuses a read token, or may export no cluster metrics.
      - alert: GyreNoQuorum
        expr: max by (job) (gyre_cluster_has_quorum) == 0 or count by (job) (up{job=~"gyre.*"}) unless max by (job) (gyre_cluster_has_quorum)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No node reports a leader of the metadata group.

      - alert: GyreCompletionSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(gyre_completion_lag_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over 1% of epochs take more than a second to complete.

      - alert: GyreRedundancyDegraded
        expr: max by (job) (gyre_cluster_redundancy_full) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The cluster might not survive the loss of another machine.

      - alert: GyreNodeDown
        expr: up{job=~"gyre.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: GyreNodeSlow
        expr: max by (job) (gyre_cluster_nodes{state="slow"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A machine is being kept free of work because it delayed the others.

      - alert: GyreCheckpointOld
        expr: min by (job) (gyre_freshness_seconds) < 10 unless min by (job) (gyre_checkpoint_age_seconds) <= 120
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Epochs complete, but no checkpoint has been committed for two minutes.

      # Each disk alert also has a floor, because a sudden burst has no trend.
      - alert: GyreDiskFilling
        expr: predict_linear(gyre_disk_usable_bytes[6h], 3 * 86400) < 0 or gyre_disk_usable_bytes / gyre_disk_size_bytes < 0.2
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} is 80% full, or will refuse input within three days.

      - alert: GyreDiskNearlyFull
        expr: predict_linear(gyre_disk_usable_bytes[30m], 4 * 3600) < 0 or gyre_disk_usable_bytes / gyre_disk_size_bytes < 0.05
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The disk of {{ $labels.instance }} is 95% full, or will refuse input within four hours.

      # Memory grows quickly after a start, so its trend counts only from 40% on.
      - alert: GyreMemoryFilling
        expr: >
          gyre_memory_resident_bytes / gyre_memory_limit_bytes > 0.7
          or predict_linear(gyre_memory_resident_bytes[6h], 86400) > 0.8 * gyre_memory_limit_bytes
          and min_over_time(gyre_memory_resident_bytes[6h]) > 0.4 * gyre_memory_limit_bytes
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses 70% of its memory limit, or will refuse input within a day."

      - alert: GyreMemoryNearlyFull
        expr: gyre_memory_resident_bytes / gyre_memory_limit_bytes > 0.76
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} uses 76% of its memory limit. Input is refused at 80%."

      - alert: GyreInputRefused
        expr: sum by (job) (rate(gyre_http_requests_total{route="POST /v1/events", status=~"429|503"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Batches keep getting 429 or 503.

      - alert: GyreCorruptFile
        expr: increase(gyre_checkpoint_corrupt_runs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: A checkpoint file on {{ $labels.instance }} failed verification.

      # A retry can clear the gauge for a while, although it fails too.
      - alert: GyreSnapshotFailing
        expr: max by (job) (max_over_time(gyre_snapshot_failed[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Pruned input cannot be deleted, so the disks are filling up.

      - alert: GyreErasureOverdue
        expr: max by (job) (max_over_time(gyre_erasure_overdue[5m])) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Deleted accounts cannot be erased. `gyre status` shows the reason.

      - alert: GyreArchiveFailing
        expr: sum by (job) (gyre_archive_failing_partitions) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Old input cannot be archived, so the disks are filling up.
