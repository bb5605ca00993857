# Prometheus alert rules for archivers (job "kaldera-archive"), and for replicas and mirrors that prune. See docs/archive.md.
groups:
  - name: kaldera-archive
    rules:
      - alert: KalderaArchiverDown
        expr: avg_over_time(up{job="kaldera-archive"}[5m]) < 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: An archiver is down, so nothing new can be pruned.
          action: Read its log, and start it.

      - alert: KalderaArchiverFailing
        expr: last_over_time(kaldera_archive_failing[2m]) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The archiver cannot write its {{ $labels.series }}.
          action: Its log names the cause. After a change of the rules, upgrade it.

      - alert: KalderaArchiveSnapshotOld
        expr: time() - last_over_time(kaldera_archive_timestamp_seconds{series="snapshots"}[2m]) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The archive has no certified snapshot of the last day, so old statements will be slow.
          action: Check the archiver's log, and that custody publishes checkpoints.

      - alert: KalderaArchiveBehind
        expr: last_over_time(kaldera_pruning_archive_lag_seconds[2m]) > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An archive of this server lacks the blocks of the last hour.
          action: Check the archiver, and that this server's --archive names its location.

      - alert: KalderaPruningStopped
        expr: last_over_time(kaldera_pruning_failing[2m]) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: An archive is unreachable or has an invalid file, so this disk grows.
          action: The log names the file. Follow "Runbook" in docs/archive.md.

      - alert: KalderaPrunedBlockUnreadable
        expr: increase(kaldera_pruning_read_failures_total[15m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No archive has supplied a block that this server has pruned. Its last copy may be damaged.
          action: The log names the file. Run kaldera archive verify, and follow "Runbook" in docs/archive.md.

      - alert: KalderaMirrorDiskLow
        expr: kaldera_mirror_disk_free_ratio < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The mirror's disk is over 85% full. Once it is full, the mirror serves no block stream.
          action: Free space or enlarge the disk. The mirror continues without a restart.
