# Prometheus alert rules for a Kaldera node that is scraped as job "kaldera". See docs/monitoring.md.
# A failed scrape ends every series of its node and would reset each "for" timer, so those rules read a range.
groups:
  - name: kaldera-custody
    rules:
      - alert: KalderaHalted
        expr: kaldera_halted == 1
        labels: {severity: critical}
        annotations:
          summary: The node halted and signs nothing.
          action: Read the evidence in /v1/status and follow "Halt" in docs/runbook.md.

      - alert: KalderaBelowThreshold
        expr: last_over_time(kaldera_live_weight_ratio[20s]) < last_over_time(kaldera_threshold_weight_ratio[20s])
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Too little weight sends heartbeats, so payouts are stopped.
          action: Contact the silent operators in /v1/signers. An owner whose signing key is lost must run `kaldera operator replace-key`.

      - alert: KalderaThresholdMarginCritical
        expr: last_over_time(kaldera_threshold_margin_ratio[20s]) < 0.05
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The healthy weight is less than 5 points above the signing threshold.
          action: Contact the silent and lagging operators in /v1/signers.

      - alert: KalderaThresholdMarginLow
        expr: last_over_time(kaldera_threshold_margin_ratio[20s]) < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The healthy weight is less than 15 points above the signing threshold.
          action: Postpone maintenance and contact the unhealthy operators in /v1/signers.

      - alert: KalderaRefundDeadlineAtRisk
        expr: kaldera_refund_deadline_slack_blocks < 0
        labels: {severity: critical}
        annotations:
          summary: The limit refunds cannot all be paid within 120 s.
          action: Check the threshold margin and the forks. The refunds are late, not lost.

      - alert: KalderaRefundConditionsUnmet
        expr: (last_over_time(kaldera_custody_priority[20s]) == 0 or last_over_time(kaldera_waits_for_finality[20s]) == 1) and last_over_time(kaldera_live[20s]) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The largest limit refunds would take more than 120 s.
          action: Give custody sole priority on the ledger with --witness and turn wait_for_finality off, or silence this alert.

      - alert: KalderaPayoutsStalled
        expr: kaldera_settlement_stalled == 1
        labels: {severity: critical}
        annotations:
          summary: Custody does not pay.
          action: Read the settlement field of /v1/status and follow "Payouts are late" in docs/runbook.md.

      - alert: KalderaSignerWithholding
        expr: kaldera_signature_missing{withholding="true"} == 1
        labels: {severity: critical}
        annotations:
          summary: Operator {{ $labels.owner }} sends healthy heartbeats, but no valid signature of the stalled batch.
          action: Contact that operator. If it does not sign, expel it.

      - alert: KalderaCustodyFrozen
        expr: kaldera_settlement_frozen == 1
        labels: {severity: critical}
        annotations:
          summary: Matching has stopped because custody does not pay.
          action: Bring back the missing signers in /v1/status, and tell traders not to deposit.

      - alert: KalderaHashMismatch
        expr: last_over_time(kaldera_hash_mismatch_weight_ratio[20s]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Some signers attest another state hash than this node.
          action: Find them in /v1/signers and compare software versions.

      - alert: KalderaMajorityHashMismatch
        expr: kaldera_hash_mismatch_weight_ratio > 0.5
        labels: {severity: critical}
        annotations:
          summary: A majority attests another state hash. Below the threshold, the node keeps running.
          action: Run kaldera audit on another machine, and follow "Halt" in docs/runbook.md.

      - alert: KalderaMismatchReplay
        expr: increase(kaldera_mismatch_replays_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: The node replayed from genesis because its state conflicted with the ledger or a majority.
          action: If the node is live again and agrees with the majority, its state was corrupt. Test the machine's memory.

      - alert: KalderaStaleFeeds
        expr: last_over_time(kaldera_price_stale[20s]) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Too little weight reports prices, so the limit uses old prices and new bids may not rest.
          action: Contact the silent operators in /v1/signers.

      - alert: KalderaSignerAbsent
        expr: kaldera_signer_absent_blocks_max * kaldera_profile_interval_seconds > 86400
        labels: {severity: warning}
        annotations:
          summary: An elected signer has been silent or lagging for a day. Nothing unseats it automatically.
          action: Find it by absent_blocks in /v1/signers, and follow "Absent signer" in docs/runbook.md.

      - alert: KalderaSuspensionBudgetLow
        expr: last_over_time(kaldera_suspended_weight_ratio[20s]) > last_over_time(kaldera_suspension_budget_ratio[20s]) / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over half of the suspension budget is in use. Beyond the budget, payouts wait for slow signers.
          action: Follow "Absent signer" in docs/runbook.md.

      - alert: KalderaSignersConcentrated
        expr: last_over_time(kaldera_location_stops_payouts[20s]) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Losing the {{ $labels.kind }} {{ $labels.name }} would stop payouts.
          action: Find its signers with `kaldera operator list`, and agree on which of them move.

  - name: kaldera-governance
    rules:
      - alert: KalderaBallotOpen
        expr: kaldera_proposal_own_ballot_missing == 1 unless kaldera_proposal_own_ballot_voided == 1
        labels: {severity: info}
        annotations:
          summary: The proposal "{{ $labels.proposal }}" is open, and this node's owner has not voted.
          action: Review it with `kaldera operator list`. Do nothing to oppose it.

      - alert: KalderaBallotDeadlineNear
        expr: kaldera_proposal_deadline_blocks < on(job, instance) group_left 14400 / kaldera_profile_interval_seconds and kaldera_proposal_weight_ratio > 0.3 and kaldera_proposal_own_ballot_missing == 1
        labels: {severity: warning}
        annotations:
          summary: The proposal "{{ $labels.proposal }}" has over 30% of the weight, and its deadline is in {{ $value }} blocks.
          action: Vote now if you support it. `kaldera operator list` shows who has yet to vote.

      - alert: KalderaBallotVoided
        expr: kaldera_proposal_own_ballot_voided == 1
        labels: {severity: warning}
        annotations:
          summary: Another decision voided this owner's ballot for "{{ $labels.proposal }}".
          action: Send it again if you still support the proposal, or send it with --revoke to end this alert.

  - name: kaldera-node
    rules:
      - alert: KalderaNodeDown
        expr: avg_over_time(up{job="kaldera"}[1m]) < 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node does not answer most scrapes.
          action: Read its log with journalctl -u kaldera-node.

      - alert: KalderaNodeRestarting
        expr: changes(process_start_time_seconds{job=~"kaldera(-gateway)?"}[10m]) > 3
        labels: {severity: critical}
        annotations:
          summary: The node or gateway has restarted more than three times in 10 minutes.
          action: Read its log with journalctl.

      - alert: KalderaNotSigning
        expr: last_over_time(kaldera_signing{job="kaldera"}[20s]) == 0 and last_over_time(kaldera_halted[20s]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node is syncing, or its key is not elected.
          action: The detail field of /v1/status gives the reason.

      - alert: KalderaLagging
        expr: last_over_time(kaldera_lag_blocks[20s]) * last_over_time(kaldera_profile_interval_seconds[20s]) > 6 and last_over_time(kaldera_live[20s]) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node is behind the ledger and may be suspended.
          action: Find the slow stage in kaldera_stage_duration_seconds.

      - alert: KalderaDeliveryLate
        expr: avg_over_time(kaldera_delivery_late[1m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: Blocks take over half an interval to reach the node, so payouts may be late.
          action: Check the node's link, its peer connections and its ledger endpoint.

      - alert: KalderaLedgerStalled
        expr: changes(kaldera_ledger_height[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No ledger endpoint has a new block.
          action: Check the endpoints in ledger.urls.

      - alert: KalderaLedgerRelayed
        expr: last_over_time(kaldera_ledger_relayed[20s]) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node reaches the ledger only through its peers, so its API cannot submit transactions.
          action: Check the endpoints in ledger.urls.

      - alert: KalderaSignaturesPosted
        expr: increase(kaldera_signatures_posted_total[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The collectors keep missing the threshold, so payouts take 2 blocks or more.
          action: Compare kaldera_connected_weight_ratio across nodes, and check the firewalls.

      - alert: KalderaPeersUnreachable
        expr: last_over_time(kaldera_connected_weight_ratio[20s]) < last_over_time(kaldera_threshold_weight_ratio[20s]) and last_over_time(kaldera_signing[20s]) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node is connected to less than the threshold weight.
          action: Check the firewall and peer.endpoint.

      - alert: KalderaHeartbeatsRefused
        expr: increase(kaldera_heartbeats_refused_total[5m]) > 10
        labels: {severity: warning}
        annotations:
          summary: The ledger does not accept the node's heartbeats.
          action: Check that the signing key's address has a ledger account.

      - alert: KalderaPriceSourceFailing
        expr: increase(kaldera_price_source_failures_total[5m]) > 10
        labels: {severity: warning}
        annotations:
          summary: The price file or URL cannot be read.
          action: The node's log names the cause.

      - alert: KalderaSnapshotUnverified
        expr: last_over_time(kaldera_unverified_blocks[20s]) > 0 and changes(kaldera_unverified_blocks[1h]) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The node makes no progress in replaying the blocks that its snapshot skipped.
          action: Give the node a ledger endpoint that serves old blocks.

      - alert: KalderaSnapshotsFailing
        expr: increase(kaldera_snapshot_save_failures_total[2h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A snapshot could not be written, so the next restart will be slower.
          action: Free space in the data directory.

      - alert: KalderaCustodyExceedsBonds
        expr: last_over_time(kaldera_reserves_covered_ratio[20s]) < 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Custody's coins are worth more than the bonds that a theft would forfeit.
          action: See `kaldera reserves`. Raise the bonds, or vote a lower custody cap.

      - alert: KalderaNodeStarved
        expr: avg_over_time(kaldera_starved[1m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node lacks processor time, and has stopped its history, its streams and most of its API.
          action: Remove the CPU quota or the competing load.

  # A gateway is scraped as job "kaldera-gateway". See docs/gateway.md.
  - name: kaldera-gateway
    rules:
      - alert: KalderaGatewayDown
        expr: avg_over_time(up{job="kaldera-gateway"}[20s]) < 0.5 or last_over_time(kaldera_live{job="kaldera-gateway"}[20s]) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The gateway is down, syncing or halted, so the other gateways carry its traders.
          action: Read /v1/status and the log. Deleting its directory and restarting it is safe unless it has halted.

      - alert: KalderaGatewayOverloaded
        expr: rate(kaldera_api_errors_total{code="overloaded"}[1m]) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node refuses history reads or orders.
          action: If kaldera_api_admitted_share is below 1, add a gateway. Otherwise follow "Overload" in docs/gateway.md.

      - alert: KalderaGatewayNotForwarding
        expr: kaldera_gateway_ledger_silence_seconds > 10 or kaldera_gateway_queue_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: The ledger does not answer the transactions that this node forwards.
          action: Check the ledger's leader and the node's route to it. Clients move to other gateways meanwhile.

      - alert: KalderaGatewayReadsLedger
        expr: rate(kaldera_gateway_ledger_reads_total[5m]) > 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node passes many reads to the ledger instead of answering them itself.
          action: Look for "loading the ledger's accounts failed" in the log, and upgrade the ledger if it lacks that route.

      - alert: KalderaGatewayConnectionsHigh
        expr: last_over_time(process_open_fds{job="kaldera-gateway"}[20s]) > last_over_time(process_max_fds[20s]) / 2 or last_over_time(kaldera_stream_subscribers[20s]) > 25000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The gateway is near its limit of connections.
          action: Add a gateway.
