# Prometheus alert rules for the ledger's replicas, scraped as job "kaldera-ledger". See docs/ledger-replicas.md.
groups:
  - name: kaldera-ledger
    rules:
      - alert: KalderaLedgerHasNoLeader
        expr: absent(kaldera_replica_leader == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No replica leads, so trading and payouts are stopped.
          action: Read each replica's log, and follow "Runbook" in docs/ledger-replicas.md.

      - alert: KalderaLedgerAwaitsReports
        expr: kaldera_replica_proposal_missing_weight > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The ledger cannot resume until more signers confirm its head.
          action: Start the nodes of missing_keys in /v1/resume, or follow "Recovery" in docs/ledger-replicas.md.

      - alert: KalderaLedgerLacksBlocks
        expr: kaldera_replica_proposal_blocked == 1
        labels: {severity: critical}
        annotations:
          summary: Somebody has shown a signed block that the replicas lack, so the ledger does not resume.
          action: Read the objection in /v1/resume. Start a newer directory, or restore one from a mirror.

      - alert: KalderaLedgerReplicaDown
        expr: avg_over_time(up{job="kaldera-ledger"}[30s]) < 0.5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: A replica is down. Of three, a failure or reboot of another now stops the ledger.
          action: Start it, or replace its machine. Reboot no other replica meanwhile.

      - alert: KalderaLedgerPeerUnreachable
        expr: last_over_time(kaldera_replica_peer_connected[20s]) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: This replica cannot reach {{ $labels.address }}.
          action: Check that replica and the firewall. If its machine is gone, use kaldera ledger replicas move.

      - alert: KalderaLedgerReplicaNotVoting
        expr: last_over_time(kaldera_replica_voting[20s]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The replica waits for confirmation of its directory, or copies the chain.
          action: The field "waiting" of its /v1/replica names the cause.

      - alert: KalderaLedgerHeadOld
        expr: kaldera_replica_head_age_seconds > 15
        labels: {severity: critical}
        annotations:
          summary: The replica's newest block is five intervals old.
          action: Check the leader, and this replica's disk, link and clock.

      - alert: KalderaLedgerElectionsFrequent
        expr: sum(changes(kaldera_replica_leader[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: The leader has changed more than three times in 15 minutes.
          action: Look for packet loss between the replicas, and for restarts.

      - alert: KalderaLedgerClockWrong
        expr: abs(kaldera_replica_clock_offset_seconds) > 2 or kaldera_replica_head_age_seconds < -5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: This machine's clock has jumped, or differs from the ledger's time.
          action: Correct the clock now. A single replica dates its blocks by it after 5 minutes.

      - alert: KalderaLedgerDiskFilling
        expr: >-
          kaldera_replica_disk_free_bytes < 0.15 * kaldera_replica_disk_size_bytes
          or predict_linear(kaldera_replica_disk_free_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The replica's disk is over 85% full, or will be full within a day.
          action: Free space, enlarge the disk or move the replica.

      - alert: KalderaLedgerDiskLow
        expr: kaldera_replica_disk_low == 1 or kaldera_replica_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The replica's disk is below its reserve. Once it is full, the replica stores no block.
          action: Free space or enlarge the disk. The replica continues without a restart.

      - alert: KalderaLedgerRestricted
        expr: kaldera_replica_restricted == 1
        labels: {severity: critical}
        annotations:
          summary: The ledger refuses orders and deposits for lack of disk space.
          action: Free space on the leader and on a majority of the replicas.

      - alert: KalderaLedgerAccountsNearLimit
        expr: kaldera_replica_accounts_ratio > 0.75
        labels: {severity: warning}
        annotations:
          summary: The ledger has three quarters of its maximum of accounts. At the maximum, it refuses new addresses.
          action: Restart each replica with a higher --accounts-max. A million accounts take 400 MiB of memory.

      - alert: KalderaLedgerChangeUnfinished
        expr: kaldera_replica_learners > 0 or (kaldera_replica_voters % 2 == 0)
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: A new replica does not vote yet, or the number of voters is even, which tolerates no more failures than one fewer.
          action: Repeat the kaldera ledger replicas command, or remove a replica.
