# Alerts for a mendlog cluster. Severity `page` needs action at once, and `ticket` can wait for working hours.

groups:
  - name: mendlog
    rules:
      - alert: MendlogWritesRefused
        expr: max by (cluster) (mendlog_ready unless mendlog_seated == 0) == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "No replica of {{ $labels.cluster }} is ready. Their /readyz says why."
          runbook: docs/troubleshooting.md#when-writes-are-refused

      - alert: MendlogWaitsForOperator
        expr: max by (cluster) (mendlog_waiting) == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} serves nothing, or no holds, because something is in doubt. `mendlog status` names the command that ends the wait."
          runbook: docs/troubleshooting.md#a-start-that-waits

      - alert: MendlogUnreachable
        expr: absent(up{job="mendlog"} == 1)
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Prometheus can reach no replica at all."
          runbook: docs/troubleshooting.md#a-lost-site

      - alert: MendlogEntryLost
        expr: sum by (cluster) (increase(mendlog_failed_calls_total{reason="data_loss"}[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Calls to {{ $labels.cluster }} are failing because committed data has no intact copy in reach."
          runbook: docs/troubleshooting.md#an-entry-with-no-intact-copy

      - alert: MendlogNoReplicaToSpare
        expr: (sum by (cluster) (mendlog_ready unless mendlog_seated == 0) > 0) <= floor(max by (cluster) (mendlog_replicas > 2) / 2) + 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} has no ready replica to spare. One more failure will stop it, if it has not stopped."
          runbook: docs/troubleshooting.md#a-lost-site

      - alert: MendlogSeatVacant
        expr: max by (cluster) (mendlog_vacant_seats and mendlog_members_serial == on (cluster) group_left max by (cluster) (mendlog_members_serial)) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A replacement in {{ $labels.cluster }} has stopped half way. It goes on once a majority of the seats are up."
          runbook: docs/operations.md#if-a-replacement-is-interrupted

      - alert: MendlogStandbyNotWhole
        expr: min by (cluster) ((mendlog_standbys - mendlog_whole_standbys) and mendlog_seated == 1 and mendlog_ready == 1) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A standby of {{ $labels.cluster }} could not take a seat now. `mendlog member list` says which."
          runbook: docs/operations.md#adding-a-standby

      - alert: MendlogReplicaDown
        expr: up{job="mendlog"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/troubleshooting.md#a-lost-site

      - alert: MendlogReplicaNotReady
        expr: mendlog_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is running but not ready. Its /readyz says why."
          runbook: docs/troubleshooting.md#when-writes-are-refused

      - alert: MendlogReplicaCutOff
        expr: mendlog_replicas_in_touch < on (cluster) group_left count by (cluster) (mendlog_ready unless mendlog_seated == 0)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} does not hear from a peer that is running."
          runbook: docs/troubleshooting.md#a-lost-site

      - alert: MendlogReplicaLagging
        expr: mendlog_lag_entries > 1e6
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is more than a million entries behind."
          runbook: docs/troubleshooting.md#when-one-replica-has-trouble

      - alert: MendlogCatchUpStalled
        expr: mendlog_catch_up_progress_ratio < 1 and increase(mendlog_catch_up_bytes_total[10m]) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is missing part of its history, and is not fetching it."
          runbook: docs/troubleshooting.md#when-one-replica-has-trouble

      - alert: MendlogDamageNotRepaired
        expr: mendlog_damaged_blocks > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Replica {{ $labels.replica }} has damage that it has not been able to repair."
          runbook: docs/troubleshooting.md#an-entry-with-no-intact-copy

      - alert: MendlogDiskGoingBad
        expr: increase(mendlog_found_damaged_blocks_total[1d]) > 10
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} found more than ten damaged blocks in a day. Replace its disk."
          runbook: docs/operations.md#replacing-a-disk

      - alert: MendlogScrubStalled
        expr: increase(mendlog_scrubbed_blocks_total[6h]) == 0 and mendlog_stored_bytes > 1e9
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is not scrubbing its disk, so damage would go unnoticed."
          runbook: docs/troubleshooting.md#when-one-replica-has-trouble

      - alert: MendlogDiskFilling
        expr: mendlog_disk_left_seconds < 3 * 86400
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of replica {{ $labels.replica }} will be full within three days."
          runbook: docs/troubleshooting.md#a-full-disk

      - alert: MendlogDiskNearlyFull
        expr: mendlog_free_bytes < 2 * mendlog_reserve_bytes or mendlog_disk_left_seconds < 12 * 3600
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The disk of replica {{ $labels.replica }} is full, or will be within twelve hours."
          runbook: docs/troubleshooting.md#a-full-disk

      - alert: MendlogLogHalfUsed
        # From level 4 the format has 2^49 positions, and writes are refused shortly before the last.
        expr: mendlog_commit_position > 2 ^ 48 or (mendlog_commit_position > 2 ^ 44 and mendlog_level < 4)
        labels: {severity: ticket}
        annotations:
          summary: "The log has used half of its positions. Raise the ledger to level 4, or plan the move to a new one."
          runbook: docs/troubleshooting.md#the-end-of-the-log

      # Replicas take turns to upload, so the smallest lag that a ready one reports is the true one. A replica that commits
      # nothing has nothing to upload, and reports no lag. If none is ready, they all count.
      - alert: MendlogArchiveLagging
        expr: >
          (min by (cluster, store) (mendlog_archive_lag_seconds and on (cluster, replica) mendlog_ready == 1)
          or min by (cluster, store) (mendlog_archive_lag_seconds)) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Store {{ $labels.store }} of the archive is {{ $value | humanizeDuration }} behind, and no history can be deleted."
          runbook: docs/troubleshooting.md#when-the-archive-lags

      - alert: MendlogArchiveFailing
        expr: mendlog_archive_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} cannot use store {{ $labels.store }} of the archive: {{ $labels.reason }}."
          runbook: docs/troubleshooting.md#when-the-archive-lags

      - alert: MendlogArchiveDamaged
        expr: increase(mendlog_archive_repaired_blocks_total[1d]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Store {{ $labels.store }} of the archive had lost or damaged blocks, which were put back."
          runbook: docs/archive.md#checking-the-archive

      - alert: MendlogLedgerClosed
        expr: max by (cluster) (mendlog_closed) == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.cluster }} has been restored, and refuses writes until it is opened."
          runbook: docs/disaster-recovery.md#restore-onto-new-disks

      - alert: MendlogReceiptsUnsigned
        expr: mendlog_receipts_unsigned_seconds > 30
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} can give no receipts for new payments, because a majority has not signed them."
          runbook: docs/security.md#receipt-keys

      - alert: MendlogReceiptKeyFailing
        expr: mendlog_receipts_key_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} cannot use the file of its receipt key."
          runbook: docs/security.md#receipt-keys

      - alert: MendlogReceiptKeyChanged
        expr: count by (cluster, replica) (count by (cluster, replica, key) (last_over_time(mendlog_receipts_key_info[1d]))) > 1
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} signs receipts with a new key, which the banks must be given."
          runbook: docs/security.md#receipt-keys

      - alert: MendlogReceiptTreesDiffer
        expr: increase(mendlog_receipts_root_mismatches_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Replica {{ $labels.replica }} and a peer have computed different receipt trees from the same log."
          runbook: docs/security.md#receipt-keys

      - alert: MendlogCheckpointsDiffer
        expr: max by (cluster) (mendlog_rival_checkpoints) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The replicas of {{ $labels.cluster }} have different checkpoints for the same log, and have not agreed on one."
          runbook: docs/troubleshooting.md#checkpoints-that-differ

      - alert: MendlogResultMismatch
        expr: increase(mendlog_mismatched_results_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Replica {{ $labels.replica }} has withheld a result that did not match its write."
          runbook: docs/troubleshooting.md#a-result-that-does-not-match

      - alert: MendlogSlowWrites
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(mendlog_call_duration_seconds_bucket{kind="write"}[5m]))) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "More than one write in a hundred to {{ $labels.cluster }} takes over 100 ms."
          runbook: docs/troubleshooting.md#slow-writes

      - alert: MendlogDiskSlow
        expr: >
          histogram_quantile(0.9, sum by (cluster, replica, le) (rate(mendlog_log_append_seconds_bucket[5m]))) > 0.05
          or histogram_quantile(0.9, sum by (cluster, replica, le) (rate(mendlog_superblock_flush_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "More than one flush in ten on replica {{ $labels.replica }} takes over 50 ms."
          runbook: docs/troubleshooting.md#slow-writes

      - alert: MendlogClockWrong
        expr: abs(mendlog_clock_bound_seconds{bound="earliest"}) > 1 or ignoring (bound) mendlog_clock_in_doubt == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of replica {{ $labels.replica }} disagrees with its peers'."
          runbook: docs/troubleshooting.md#a-wrong-clock

      - alert: MendlogOverloaded
        expr: sum by (cluster) (rate(mendlog_failed_calls_total{reason=~"overloaded_.*"}[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} is refusing calls because it is overloaded."
          runbook: docs/troubleshooting.md#slow-writes

      # Without --bank-metrics, the banks share the label `all`, and the operator's console says which it is.
      - alert: MendlogBankAtLimit
        expr: sum by (cluster, bank, reason) (rate(mendlog_refusals_total{reason=~"open_hold_limit|transfer_rate_limit|attachment_rate_limit|new_client_limit|id_window_full"}[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ if eq $labels.bank `all` }}Some bank{{ else }}Bank {{ $labels.bank }}{{ end }} keeps being refused at its {{ $labels.reason }}."
          runbook: docs/bank-controls.md#limits

      # Undated IDs are kept for good, so this stays until the limit is raised. `mendlog status` names the bank.
      - alert: MendlogUndatedIdsHalfUsed
        expr: max by (cluster) (mendlog_undated_ids_used_ratio) >= 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of a limit of undated transfer IDs has been used."
          runbook: docs/bank-controls.md#undated-ids

      # The wait outlasts the burst of a large import.
      - alert: MendlogUndatedIdsRunningOut
        expr: min by (cluster) (mendlog_undated_ids_seconds_left) < 7 * 24 * 3600
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The budget for undated transfer IDs will run out in {{ $value | humanizeDuration }}."
          runbook: docs/bank-controls.md#undated-ids

      # A quiet ledger's newest checkpoint is old and harmless, so this watches one that is due.
      - alert: MendlogCheckpointLate
        expr: mendlog_checkpoint_age_seconds > 600
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} has not finished a checkpoint that was due {{ $value | humanizeDuration }} ago."
          runbook: docs/troubleshooting.md#late-checkpoints

      - alert: MendlogBankMisbehaving
        expr: >
          sum by (cluster, bank, reason) (rate(mendlog_refusals_total{bank!~"none|operator",
          reason=~"memory_.*|.*_connections|.*_rate|.*_too_large|open_calls|open_feeds|http.*"}[5m])) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ if eq $labels.bank `all` }}Some bank{{ else }}Bank {{ $labels.bank }}{{ end }} keeps being refused by {{ $labels.cluster }}, for {{ $labels.reason }}."
          runbook: docs/troubleshooting.md#a-misbehaving-bank

      - alert: MendlogBankMemoryShort
        expr: sum by (cluster, replica) (mendlog_bank_memory_bytes{bank!="operator"}) > 5 / 8 * max by (cluster, replica) (mendlog_banks_pool_bytes)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Banks hold so much memory on replica {{ $labels.replica }} that every bank's quota is reduced."
          runbook: docs/troubleshooting.md#a-misbehaving-bank

      - alert: MendlogHandshakeFlood
        expr: sum by (cluster, replica) (rate(mendlog_refusals_total{bank="none"}[5m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Callers without a valid certificate keep connecting to replica {{ $labels.replica }}."
          runbook: docs/troubleshooting.md#a-misbehaving-bank

      - alert: MendlogUpgradeUnfinished
        expr: max by (cluster) (mendlog_level) < 7
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} lacks the protections of level 7. Finish the upgrade with `mendlog level raise 7`."
          runbook: docs/operations.md#upgrading

      - alert: MendlogPrimaryUnsteady
        expr: max by (cluster) (increase(mendlog_view_changes_total[15m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.cluster }} keeps changing its primary."
          runbook: docs/troubleshooting.md#slow-writes

      - alert: MendlogCertificateExpiring
        expr: mendlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate in the chain of replica {{ $labels.replica }} expires within 30 days."
          runbook: docs/security.md#renewing-a-certificate

      - alert: MendlogCertificateUnfitForClients
        expr: mendlog_certificate_fits_clients == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Some clients would refuse the certificate of replica {{ $labels.replica }}. The status says why. Renew no other until it is fixed."
          runbook: docs/security.md#renewing-a-certificate

      - alert: MendlogTlsFileUnusable
        expr: mendlog_tls_files_usable == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is ignoring a changed TLS file. Its log says why. Fix the file before any restart."
          runbook: docs/security.md#renewing-a-certificate
