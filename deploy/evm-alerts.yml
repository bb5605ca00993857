# Prometheus alert rules for derivers (job "kaldera-evm"). See docs/evm.md.
groups:
  - name: kaldera-evm
    rules:
      - alert: KalderaRelayBalanceLow
        expr: kaldera_evm_relay_funded_transactions < 50
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The relay's {{ $labels.key }} key could not pay for a storm of refunds at the present fee.
          action: Send the chain's native coin to {{ $labels.address }}.

      - alert: KalderaRelayBalanceEmpty
        expr: kaldera_evm_relay_funded_transactions < 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The chain is about to refuse the transactions of the relay's {{ $labels.key }} key.
          action: Send the chain's native coin to {{ $labels.address }}.

      - alert: KalderaRelayFeeCapLow
        expr: 2 * kaldera_evm_base_fee_wei > kaldera_evm_fee_cap_wei
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The base fee is over half of the relay's cap, above which the relay sends nothing.
          action: Restart the deriver with a higher --fee-cap-gwei.

      - alert: KalderaDeriverStalled
        expr: up{job="kaldera-evm"} == 0 or kaldera_evm_endpoint_up == 0 or changes(kaldera_evm_derived_height[1m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The deriver is down, or gets no finalized blocks.
          action: Read its log, and check its EVM endpoint.
