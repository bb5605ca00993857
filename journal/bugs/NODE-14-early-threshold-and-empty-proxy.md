# NODE-14: the status reports a threshold early, and `node.toml` accepts an empty proxy

- **Found by:** a model that read the code; a test then reproduced it.
- **How it showed:** After a vote for 80%, `settlement.threshold_basis_points` was 8000 while custody still paid with over 70%. Separately, `trusted_proxies =
  ['']` was accepted and trusted nobody (N16).
- **Cause:** The status read the parameter, which applies only to the next set. `netip.Prefix` decodes an empty text as its zero value.
- **Fix:** The status reads the active set's threshold, and the configuration refuses an empty entry.
- **Cost:** A `node.toml` with such an entry no longer starts a node.
- **Test:** `TestSettlementReportsTheThresholdOfTheActiveSet`, `TestLoadErrorNamesLineKeyAndValue`.
