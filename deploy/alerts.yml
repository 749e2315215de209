# Example Prometheus rules. They expect the scrape jobs `quirelog-store` and `quirelog-server`.
# docs/troubleshooting.md says what to do on each alert.
#
# A counter is exported from its first increment on, which `increase` does not see. Rules on rare events therefore also
# match a series that did not exist at the start of the window.
groups:
  - name: quirelog-store
    rules:
      - alert: StoreNodeDown
        expr: up{job="quirelog-store"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Store node {{ $labels.instance }} is down, so its groups tolerate no further failure" }
      - alert: GroupWithoutLeader
        expr: quirelog_store_leaderless_replicas > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader" }
      - alert: StoreNodeAwaited
        expr: quirelog_store_waiting_replicas > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $value }} groups on {{ $labels.instance }} wait for store node {{ $labels.awaited_node }}" }
      - alert: GroupsUnavailable
        expr: quirelog_unavailable_groups > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $value }} shards, or the control group, do not answer {{ $labels.instance }}" }
      - alert: ShardsUnderreplicated
        expr: max(quirelog_underreplicated_shards) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} shards are placed on fewer store nodes than the replica count" }
      - alert: QuorumLost
        expr: quirelog_store_lost_quorums > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Most disks of {{ $value }} groups on {{ $labels.instance }} have lost data" }
      - alert: ReplicasDiffer
        expr: quirelog_store_diverged_replicas > 0
        labels: { severity: page }
        annotations: { summary: "{{ $value }} shards on {{ $labels.instance }} are stopped because their replicas differ" }
      - alert: CollectionStalled
        expr: quirelog_store_stalled_collections > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $value }} shards led by {{ $labels.instance }} wait for a commit buffer" }
      - alert: StoreNodeNotReady
        expr: quirelog_store_ready == 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A replica on {{ $labels.instance }} has not caught up" }
      - alert: FrequentElections
        expr: sum(increase(quirelog_store_elections_won_total[10m])) > 3 * sum(quirelog_store_leaders)
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Groups change their leader more than 3 times in 10 minutes on average" }
      - alert: SlowLogDisk
        expr: histogram_quantile(0.99, rate(quirelog_store_log_write_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The p99 of a log write with fsync on {{ $labels.instance }} is {{ $value }} s" }
      - alert: StoreDiskNearlyFull
        expr: >
          quirelog_store_disk_available_bytes < 0.15 * quirelog_store_disk_capacity_bytes
          or rate(quirelog_store_snapshots_without_space_total[5m]) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.instance }} is nearly full, or has no room for a replica" }
      - alert: StoreDiskCorrupt
        expr: >
          increase(quirelog_store_corrupt_replicas_total[1h]) > 0
          or increase(quirelog_store_corrupt_stores_total[1h]) > 0
          or increase(quirelog_store_corrupt_values_total[1h]) > 0
          or increase(quirelog_store_corrected_sectors_total[1h]) > 0
          or (quirelog_store_corrected_sectors_total unless quirelog_store_corrected_sectors_total offset 1h)
          or (quirelog_store_corrupt_values_total unless quirelog_store_corrupt_values_total offset 1h)
          or (quirelog_store_corrupt_replicas_total unless quirelog_store_corrupt_replicas_total offset 1h)
          or (quirelog_store_corrupt_stores_total unless quirelog_store_corrupt_stores_total offset 1h)
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} found corrupt data and is repairing it" }
      - alert: StoreDataLost
        expr: quirelog_store_lost_values > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No replica has a copy of {{ $value }} damaged values of {{ $labels.instance }}" }
      - alert: WorkflowsHeld
        expr: max(quirelog_store_held_sessions) > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "Imported or restored sessions run no workflow and no timer until they are released" }
      - alert: HotTierFilling
        expr: max(quirelog_store_max_hot_budget_ratio) > 0.6
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The fullest shard uses {{ $value | humanizePercentage }} of its hot budget" }
      - alert: PromotionBacklog
        expr: sum(quirelog_store_promotion_backlog_bytes) / sum(quirelog_store_hot_budget_bytes) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value | humanizePercentage }} of the hot budget is waiting for promotion" }
      - alert: GarbageNotDeleted
        expr: min_over_time(quirelog_store_garbage_objects[1h]) > 1000
        labels: { severity: ticket }
        annotations: { summary: "Over 1,000 dead bulk objects have awaited deletion for an hour" }

  - name: quirelog-server
    rules:
      - alert: ServingProcessDown
        expr: up{job="quirelog-server"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Serving process {{ $labels.instance }} is down" }
      - alert: SlowSteps
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(quirelog_request_duration_seconds_bucket{route="transactions"}[5m]))) > 0.5
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The p99 of a transaction request is {{ $value }} s" }
      - alert: SlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(quirelog_commit_batch_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The p99 of a commit's round trip to its shard is {{ $value }} s" }
      - alert: RequestsFailing
        expr: >
          sum by (code) (rate(quirelog_request_errors_total{
            code=~"unavailable|overloaded|hot_tier_full|bulk_unavailable"}[5m])) > 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $value }} requests a second fail with {{ $labels.code }}" }
      - alert: CorruptData
        expr: >
          increase(quirelog_request_errors_total{code="corrupt_data"}[1h]) > 0
          or (quirelog_request_errors_total{code="corrupt_data"} unless quirelog_request_errors_total offset 1h)
        labels: { severity: page }
        annotations: { summary: "A request on {{ $labels.instance }} needed a page that has no valid copy" }
      - alert: ShardRolledBack
        expr: max(quirelog_rolled_back_shards) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $value }} shards lack steps that they acknowledged, and refuse to serve" }
      - alert: BucketMismatch
        expr: quirelog_bucket_mismatch > 0
        labels: { severity: page }
        annotations: { summary: "The bucket and prefix of {{ $labels.instance }} are not those of its cluster" }
      - alert: MarkerUnavailable
        expr: rate(quirelog_marker_failures_total[5m]) > 0.02
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot read or write the marker object in the bucket" }
      - alert: BulkStorageFailing
        expr: sum(rate(quirelog_bulk_request_errors_total[5m])) / sum(rate(quirelog_bulk_requests_total[5m])) > 0.1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $value | humanizePercentage }} of bulk storage requests fail or are denied" }
      - alert: LowCacheHitRate
        expr: >
          sum(rate(quirelog_transactions_with_bulk_miss_total[15m])) / sum(rate(quirelog_commits_total[15m])) > 0.05
          and sum(rate(quirelog_commits_total[15m])) > 100
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} transactions per commit wait for bulk storage" }
      - alert: FrequentFencing
        expr: sum(rate(quirelog_fenced_commits_total[5m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Commits of former owners have been refused for 15 minutes" }
      - alert: ClockWrong
        expr: quirelog_clock_lead_seconds != 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.instance }} is {{ $value }} s ahead of the store nodes' clocks" }
      - alert: WorkflowsPaused
        expr: >
          increase(quirelog_workflow_pauses_total[1h]) > 0
          or (quirelog_workflow_pauses_total unless quirelog_workflow_pauses_total offset 1h)
        labels: { severity: ticket }
        annotations: { summary: "A workflow paused on {{ $labels.instance }}" }

  - name: quirelog-backup
    rules:
      - alert: BackupBehind
        expr: max(quirelog_backup_age_seconds) > 60
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A restore would lose the last {{ $value | humanizeDuration }}" }
      - alert: BackupGap
        expr: max(quirelog_backup_gaps) > max(max_over_time(quirelog_backup_gaps[5m] offset 1h))
        labels: { severity: ticket }
        annotations: { summary: "The backup has a new gap, which `quirelog backup status` shows" }
      - alert: BackupOff
        expr: max(quirelog_backup_off) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The backup is off, so the loss of the store nodes loses every session" }

  - name: quirelog-security
    rules:
      - alert: CertificateExpiring
        expr: quirelog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}" }
      - alert: TokenFileInvalid
        expr: quirelog_token_file_valid == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot read its token file, and keeps the previous tokens" }
