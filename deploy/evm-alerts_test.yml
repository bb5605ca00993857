rule_files: [evm-alerts.yml]
evaluation_interval: 30s
tests:
  - name: A key drains while the base fee rises and the deriver stalls
    interval: 1m
    input_series:
      - series: kaldera_evm_relay_funded_transactions{key="batch",address="0x1"}
        values: 100x2 40x8 2x5
      - series: kaldera_evm_base_fee_wei
        values: 10x10 600x6
      - series: kaldera_evm_fee_cap_wei
        values: 1000x17
      - series: kaldera_evm_endpoint_up
        values: 1x10 0x6
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KalderaRelayBalanceLow"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KalderaRelayBalanceLow"}', value: 1}
          - {labels: '{alertname="KalderaRelayBalanceEmpty"}', value: 1}
          - {labels: '{alertname="KalderaRelayFeeCapLow"}', value: 1}
          - {labels: '{alertname="KalderaDeriverStalled"}', value: 1}
