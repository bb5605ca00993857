# Run with: promtool test rules deploy/alerts_test.yml
# A failed scrape ends every series of its target, as the value "stale" does here.
rule_files: [alerts.yml, archive-alerts.yml, ledger-alerts.yml]
evaluation_interval: 10s
tests:
  - name: failed scrapes do not reset the timer of a starved node
    interval: 30s
    input_series:
      - series: kaldera_starved
        values: 1 1 stale 1 1 stale 1 1 stale 1 1 stale 1
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"KalderaNode.*"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="KalderaNodeStarved"}', value: 1}

  - name: failed scrapes do not reset the timer of the threshold margin
    interval: 10s
    input_series:
      - series: kaldera_threshold_margin_ratio{instance="low"}
        values: 0.01 0.01 stale 0.01 0.01 stale 0.01 0.01
      - series: kaldera_threshold_margin_ratio{instance="stopped"}
        values: 0.01 stale
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="KalderaThresholdMarginCritical"})
        eval_time: 70s
        exp_samples:
          - {labels: '{instance="low"}', value: 1}

  - name: a node that keeps restarting is reported although some scrapes succeed
    interval: 10s
    input_series:
      - series: up{job="kaldera"}
        values: 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1
      - series: process_start_time_seconds{job="kaldera"}
        values: _ _ 1 stale _ 2 stale _ 3 stale _ 4 stale _ 5
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"KalderaNode.*"})
        eval_time: 140s
        exp_samples:
          - {labels: '{alertname="KalderaNodeDown"}', value: 1}
          - {labels: '{alertname="KalderaNodeRestarting"}', value: 1}

  - name: only a location whose loss stops payouts is reported
    interval: 10s
    input_series:
      - series: kaldera_location_stops_payouts{kind="region", name="eu-west"}
        values: 1x40
      - series: kaldera_location_stops_payouts{kind="provider", name="acme"}
        values: 0x40
    promql_expr_test:
      - expr: count by (name) (ALERTS{alertstate="firing", alertname="KalderaSignersConcentrated"})
        eval_time: 6m
        exp_samples:
          - {labels: '{name="eu-west"}', value: 1}

  - name: thresholds in blocks follow the profile's interval
    interval: 5s
    input_series:
      - {series: 'kaldera_profile_interval_seconds{instance="standard"}', values: 3x30}
      - {series: 'kaldera_profile_interval_seconds{instance="fast"}', values: 0.25x30}
      - {series: 'kaldera_live{instance="standard"}', values: 1x30}
      - {series: 'kaldera_live{instance="fast"}', values: 1x30}
      - {series: 'kaldera_lag_blocks{instance="standard"}', values: 3x30}
      - {series: 'kaldera_lag_blocks{instance="fast"}', values: 24x30}
      - {series: 'kaldera_signer_absent_blocks_max{instance="standard"}', values: 28801x30}
      - {series: 'kaldera_signer_absent_blocks_max{instance="fast"}', values: 345600x30}
      - {series: 'kaldera_proposal_deadline_blocks{instance="fast",proposal="a"}', values: 57599x30}
      - {series: 'kaldera_proposal_weight_ratio{instance="fast",proposal="a"}', values: 0.5x30}
      - {series: 'kaldera_proposal_own_ballot_missing{instance="fast",proposal="a"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"Kaldera(Lagging|SignerAbsent|BallotDeadlineNear)",alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="KalderaLagging",instance="standard"}', value: 1}
          - {labels: '{alertname="KalderaSignerAbsent",instance="standard"}', value: 1}
          - {labels: '{alertname="KalderaBallotDeadlineNear",instance="fast"}', value: 1}

  - name: a new archive raises no alert, and one that stays invalid does
    interval: 1m
    input_series:
      - {series: 'kaldera_pruning_failing{instance="new"}', values: 1x20 0x20}
      - {series: 'kaldera_pruning_failing{instance="damaged"}', values: 1x10 stale 1x30}
      - {series: 'kaldera_pruning_read_failures_total{instance="damaged"}', values: 0x30 1x10}
      - {series: 'kaldera_pruning_archive_lag_seconds{instance="new"}', values: 600x40}
      - {series: 'kaldera_pruning_archive_lag_seconds{instance="behind"}', values: 3000+60x40}
      - {series: 'kaldera_mirror_disk_free_ratio{instance="new"}', values: 0.5x40}
      - {series: 'kaldera_mirror_disk_free_ratio{instance="behind"}', values: 0.5x30 0.1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"Kaldera(Prun|Archive|Mirror).*",alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KalderaPruningStopped",instance="damaged"}', value: 1}
          - {labels: '{alertname="KalderaPrunedBlockUnreadable",instance="damaged"}', value: 1}
          - {labels: '{alertname="KalderaArchiveBehind",instance="behind"}', value: 1}
          - {labels: '{alertname="KalderaMirrorDiskLow",instance="behind"}', value: 1}
