# LEADS-811: `--replicas` refused the four addresses of a restored ledger

**Found** by a model that read bd14aac3. `ledger replicas add` can leave four replicas, and a restore needs all present addresses in `--replicas`, which took only three or five.

**Fix.** It takes three to five. A devnet and a scenario still have one, three or five.

**Test.** `TestRestoredLedgerThatWasNeverLaunchedResumesWithEmptyReplicas` with four replicas.
