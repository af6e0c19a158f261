# For `promtool test rules`. Each test lists all the alerts that must fire, and fails if any other does.

rule_files: [alerts.yml]
evaluation_interval: 20s

tests:
  - name: Good health, with one block repaired and one replica restarted, is quiet
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="3"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="4"}', values: 1x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
      - {series: 'mendlog_ready{cluster="h",replica="5"}', values: 1 1 1 0 1x26}
      - {series: 'mendlog_replicas_in_touch{cluster="h",replica="0"}', values: 6 6 6 5 6x26}
      - {series: 'mendlog_found_damaged_blocks_total{cluster="h",replica="0"}', values: 0 0 1x28}
      - {series: 'mendlog_damaged_blocks{cluster="h",replica="0"}', values: 0 0 1 0x27}
      - {series: 'mendlog_lag_entries{cluster="h",replica="0"}', values: 300x30}
      - {series: 'mendlog_catch_up_progress_ratio{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_catch_up_bytes_total{cluster="h",replica="0"}', values: 0x30}
      - {series: 'mendlog_disk_left_seconds{cluster="h",replica="0"}', values: 500000x30}
      - {series: 'mendlog_free_bytes{cluster="h",replica="0"}', values: 1e12x30}
      - {series: 'mendlog_reserve_bytes{cluster="h",replica="0"}', values: 5e8x30}
      - {series: 'mendlog_call_duration_seconds_bucket{cluster="h",replica="0",kind="write",le="0.1"}', values: 0+1000x30}
      - {series: 'mendlog_call_duration_seconds_bucket{cluster="h",replica="0",kind="write",le="0.2"}', values: 0+1005x30}
      - {series: 'mendlog_call_duration_seconds_bucket{cluster="h",replica="0",kind="write",le="+Inf"}', values: 0+1005x30}
      - {series: 'mendlog_view_changes_total{cluster="h",replica="0"}', values: 1 1 1 2x27}
      - {series: 'mendlog_certificate_expiry_timestamp_seconds{cluster="h",replica="0"}', values: 3e7x30}
      - {series: 'mendlog_tls_files_usable{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_certificate_fits_clients{cluster="h",replica="0"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: Five of six is no emergency
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="3"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="4"}', values: 1x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
      - {series: 'up{job="mendlog",instance="b"}', values: 0x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MendlogReplicaDown"}', value: 1}

  - name: A lost site leaves none to spare
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="3"}', values: 1x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MendlogNoReplicaToSpare"}', value: 1}

  - name: Three of six think that they are ready, and a fourth that is cut off reports no lag of the archive
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="3"}', values: 0x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
      - {series: 'mendlog_archive_lag_seconds{cluster="h",replica="0",store="0"}', values: 35+60x30}
      - {series: 'mendlog_archive_lag_seconds{cluster="h",replica="3",store="0"}', values: 0x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MendlogNoReplicaToSpare"}', value: 1}
          - {labels: '{alertname="MendlogArchiveLagging"}', value: 1}

  - name: A standby is no spare voter, while a seat is vacant and another standby is down
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="3"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="6"}', values: 1x30}
      - {series: 'mendlog_seated{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_seated{cluster="h",replica="6"}', values: 0x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
      - {series: 'mendlog_replicas_in_touch{cluster="h",replica="0"}', values: 4x30}
      - {series: 'mendlog_members_serial{cluster="h",replica="0"}', values: 3x30}
      - {series: 'mendlog_vacant_seats{cluster="h",replica="0"}', values: 1x30}
      - {series: 'mendlog_standbys{cluster="h",replica="0"}', values: 2x30}
      - {series: 'mendlog_whole_standbys{cluster="h",replica="0"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogNoReplicaToSpare"}', value: 1}
          - {labels: '{alertname="MendlogSeatVacant"}', value: 1}
          - {labels: '{alertname="MendlogStandbyNotWhole"}', value: 1}

  - name: Three of six refuse writes
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 0x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 0x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 0x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MendlogWritesRefused"}', value: 1}

  - name: No replica can be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MendlogUnreachable"}', value: 1}

  - name: A replica that is cut off
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_ready{cluster="h",replica="0"}', values: 0x30}
      - {series: 'mendlog_ready{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="2"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="3"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="4"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="h",replica="5"}', values: 1x30}
      - {series: 'mendlog_replicas{cluster="h",replica="0"}', values: 6x30}
      - {series: 'mendlog_replicas_in_touch{cluster="h",replica="0"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MendlogReplicaCutOff"}', value: 1}
          - {labels: '{alertname="MendlogReplicaNotReady"}', value: 1}

  - name: A cold start that waits
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_waiting{cluster="h",replica="0"}', values: 0 1x29}
      - {series: 'mendlog_waiting{cluster="h",replica="1"}', values: 0x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MendlogWaitsForOperator"}', value: 1}

  - name: An entry with no intact copy
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_damaged_blocks{cluster="h",replica="0"}', values: 0 1x29}
      - {series: 'mendlog_failed_calls_total{cluster="h",replica="0",reason="data_loss"}', values: 0+50x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="MendlogDamageNotRepaired"}', value: 1}
          - {labels: '{alertname="MendlogEntryLost"}', value: 1}

  - name: A disk that keeps going bad, although each block is repaired
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_found_damaged_blocks_total{cluster="h",replica="0"}', values: 0+1x30}
      - {series: 'mendlog_damaged_blocks{cluster="h",replica="0"}', values: 0x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogDiskGoingBad"}', value: 1}

  - name: A catch-up that gets nowhere
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_catch_up_progress_ratio{cluster="h",replica="0"}', values: 0.4x30}
      - {series: 'mendlog_catch_up_bytes_total{cluster="h",replica="0"}', values: 1000x30}
      - {series: 'mendlog_lag_entries{cluster="h",replica="0"}', values: 2e6x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="MendlogCatchUpStalled"}', value: 1}
          - {labels: '{alertname="MendlogReplicaLagging"}', value: 1}

  - name: A scrubber that has stopped
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_scrubbed_blocks_total{cluster="h",replica="0"}', values: 77x130}
      - {series: 'mendlog_stored_bytes{cluster="h",replica="0"}', values: 1e12x130}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="MendlogScrubStalled"}', value: 1}

  - name: A disk that will be full in two days
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_disk_left_seconds{cluster="h",replica="0"}', values: 172800x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogDiskFilling"}', value: 1}

  - name: A full disk, on which the log no longer grows
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_free_bytes{cluster="h",replica="0"}', values: 4e8x30}
      - {series: 'mendlog_reserve_bytes{cluster="h",replica="0"}', values: 5e8x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MendlogDiskNearlyFull"}', value: 1}

  - name: Too much load
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_call_duration_seconds_bucket{cluster="h",replica="0",kind="write",le="0.1"}', values: 0+900x30}
      - {series: 'mendlog_call_duration_seconds_bucket{cluster="h",replica="0",kind="write",le="0.2"}', values: 0+1000x30}
      - {series: 'mendlog_call_duration_seconds_bucket{cluster="h",replica="0",kind="write",le="+Inf"}', values: 0+1000x30}
      - {series: 'mendlog_failed_calls_total{cluster="h",replica="0",reason="overloaded_admission"}', values: 0+600x30}
      - {series: 'mendlog_view_changes_total{cluster="h",replica="0"}', values: 0+1x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogOverloaded"}', value: 1}
          - {labels: '{alertname="MendlogPrimaryUnsteady"}', value: 1}
          - {labels: '{alertname="MendlogSlowWrites"}', value: 1}

  - name: Two slow disks, beside one with a rare slow flush
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_log_append_seconds_bucket{cluster="h",replica="0",le="0.05"}', values: 0+50x30}
      - {series: 'mendlog_log_append_seconds_bucket{cluster="h",replica="0",le="0.1"}', values: 0+100x30}
      - {series: 'mendlog_log_append_seconds_bucket{cluster="h",replica="0",le="+Inf"}', values: 0+100x30}
      - {series: 'mendlog_superblock_flush_seconds_bucket{cluster="h",replica="1",le="0.05"}', values: 0+50x30}
      - {series: 'mendlog_superblock_flush_seconds_bucket{cluster="h",replica="1",le="0.1"}', values: 0+100x30}
      - {series: 'mendlog_superblock_flush_seconds_bucket{cluster="h",replica="1",le="+Inf"}', values: 0+100x30}
      - {series: 'mendlog_log_append_seconds_bucket{cluster="h",replica="2",le="0.05"}', values: 0+98x30}
      - {series: 'mendlog_log_append_seconds_bucket{cluster="h",replica="2",le="0.1"}', values: 0+100x30}
      - {series: 'mendlog_log_append_seconds_bucket{cluster="h",replica="2",le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - expr: group by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogDiskSlow",replica="0"}', value: 1}
          - {labels: '{alertname="MendlogDiskSlow",replica="1"}', value: 1}

  - name: A fast clock, and a replica that cannot tell the time
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_clock_bound_seconds{cluster="h",replica="0",bound="earliest"}', values: -30x30}
      - {series: 'mendlog_clock_bound_seconds{cluster="h",replica="1",bound="earliest"}', values: -0.01x30}
      - {series: 'mendlog_clock_in_doubt{cluster="h",replica="1"}', values: 0x30}
      - {series: 'mendlog_clock_in_doubt{cluster="h",replica="2"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogClockWrong",replica="0"}', value: 1}
          - {labels: '{alertname="MendlogClockWrong",replica="2"}', value: 1}

  - name: A log that has used half of its positions
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_commit_position{cluster="h",replica="0"}', values: 2.9e14x30}
      - {series: 'mendlog_commit_position{cluster="i",replica="0"}', values: 2.8e14x30}
    promql_expr_test:
      - expr: group by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogLogHalfUsed",cluster="h"}', value: 1}

  - name: A bank at its limit
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_refusals_total{cluster="h",replica="0",bank="7",reason="open_hold_limit"}', values: 0+5x30}
      - {series: 'mendlog_refusals_total{cluster="h",replica="0",bank="8",reason="open_hold_limit"}', values: 0 1x30}
    promql_expr_test:
      - expr: group by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogBankAtLimit",bank="7"}', value: 1}

  - name: A bank that has used half of its undated IDs
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_undated_ids_used_ratio{cluster="h",replica="0"}', values: 0.4+0.01x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogUndatedIdsHalfUsed"}', value: 1}

  - name: A budget for undated IDs that will last for hours
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_undated_ids_seconds_left{cluster="h",replica="0"}', values: 30000-60x60}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MendlogUndatedIdsRunningOut"}', value: 1}

  - name: A checkpoint that does not finish
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_checkpoint_age_seconds{cluster="h",replica="0"}', values: 0+60x60}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogCheckpointLate"}', value: 1}

  - name: A hostile bank and a stranger, beside a bank that is only unlucky
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_refusals_total{cluster="h",replica="0",bank="7",reason="memory_quota"}', values: 0+600x30}
      - {series: 'mendlog_refusals_total{cluster="h",replica="0",bank="8",reason="unavailable"}', values: 0+600x30}
      - {series: 'mendlog_refusals_total{cluster="h",replica="0",bank="none",reason="handshake_queue_full"}', values: 0+6000x30}
      - {series: 'mendlog_bank_memory_bytes{cluster="h",replica="0",bank="7"}', values: 3.5e8x30}
      - {series: 'mendlog_banks_pool_bytes{cluster="h",replica="0"}', values: 536870912x30}
    promql_expr_test:
      - expr: group by (alertname, bank) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="MendlogBankMisbehaving",bank="7"}', value: 1}
          - {labels: '{alertname="MendlogBankMemoryShort"}', value: 1}
          - {labels: '{alertname="MendlogHandshakeFlood"}', value: 1}

  - name: A renewal that went wrong
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_certificate_expiry_timestamp_seconds{cluster="h",replica="0"}', values: 864000x30}
      - {series: 'mendlog_tls_files_usable{cluster="h",replica="0"}', values: 0x30}
      - {series: 'mendlog_certificate_fits_clients{cluster="h",replica="0"}', values: 0x30}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MendlogCertificateExpiring"}', value: 1}
          - {labels: '{alertname="MendlogCertificateUnfitForClients"}', value: 1}
          - {labels: '{alertname="MendlogTlsFileUnusable"}', value: 1}

  - name: One store that refuses every replica, and one that only replica 1 cannot reach
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_archive_lag_seconds{cluster="h",replica="0",store="0"}', values: 0+60x30}
      - {series: 'mendlog_archive_lag_seconds{cluster="h",replica="1",store="0"}', values: 0+60x30}
      - {series: 'mendlog_archive_lag_seconds{cluster="h",replica="0",store="1"}', values: 0.4x30}
      - {series: 'mendlog_archive_lag_seconds{cluster="h",replica="1",store="1"}', values: 0+60x30}
      - {series: 'mendlog_archive_failing{cluster="h",replica="1",store="1",reason="unreachable"}', values: 1x30}
      - {series: 'mendlog_archive_repaired_blocks_total{cluster="h",replica="0",store="1"}', values: 0x5 9x25}
      - {series: 'mendlog_closed{cluster="h",replica="0"}', values: 1x30}
    promql_expr_test:
      - expr: group by (alertname, store) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogArchiveLagging",store="0"}', value: 1}
          - {labels: '{alertname="MendlogArchiveFailing",store="1"}', value: 1}
          - {labels: '{alertname="MendlogArchiveDamaged",store="1"}', value: 1}
          - {labels: '{alertname="MendlogLedgerClosed"}', value: 1}

  - name: Ledgers at levels 6 and 7, the last with a replica that is being rebuilt
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_level{cluster="six",replica="0"}', values: 6x30}
      - {series: 'mendlog_level{cluster="seven",replica="0"}', values: 7x30}
      - {series: 'mendlog_level{cluster="seven",replica="1"}', values: 5x30}
    promql_expr_test:
      - expr: group by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogUpgradeUnfinished",cluster="six"}', value: 1}

  - name: One replica with a new receipt key, one that cannot load its key, and one with another tree
    interval: 1m
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x1000}
      - {series: 'mendlog_receipts_key_info{cluster="h",replica="0",key="old"}', values: 1x5}
      - {series: 'mendlog_receipts_key_info{cluster="h",replica="0",key="new"}', values: _x10 1x20}
      - {series: 'mendlog_receipts_key_info{cluster="h",replica="2",key="same"}', values: 1x30}
      - {series: 'mendlog_receipts_key_failing{cluster="h",replica="1"}', values: 1x30}
      - {series: 'mendlog_receipts_unsigned_seconds{cluster="h",replica="0"}', values: 0.8x30}
      - {series: 'mendlog_receipts_unsigned_seconds{cluster="h",replica="1"}', values: 0+60x30}
      - {series: 'mendlog_receipts_root_mismatches_total{cluster="h",replica="2"}', values: 0+300x30}
      - {series: 'mendlog_rival_checkpoints{cluster="h",replica="0"}', values: 3x30}
      - {series: 'mendlog_rival_checkpoints{cluster="healed",replica="0"}', values: 0x15 3x5}
      - {series: 'mendlog_mismatched_results_total{cluster="h",replica="0"}', values: 0x30}
      - {series: 'mendlog_mismatched_results_total{cluster="h",replica="1"}', values: 0x15 1x15}
    promql_expr_test:
      - expr: group by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="MendlogCheckpointsDiffer"}', value: 1}
          - {labels: '{alertname="MendlogResultMismatch",replica="1"}', value: 1}
          - {labels: '{alertname="MendlogReceiptKeyChanged",replica="0"}', value: 1}
          - {labels: '{alertname="MendlogReceiptKeyFailing",replica="1"}', value: 1}
          - {labels: '{alertname="MendlogReceiptsUnsigned",replica="1"}', value: 1}
          - {labels: '{alertname="MendlogReceiptTreesDiffer",replica="2"}', value: 1}
