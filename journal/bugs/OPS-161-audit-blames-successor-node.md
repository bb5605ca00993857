# OPS-161: the audit reported a successor's node as a violation of P5

- **Found by:** a model that tested a relaunch with reused keys on real processes.
- **How it showed:** The audit of the halted genesis, with `--node` naming a node of the successor, blamed an honest key.
- **Cause:** Both exchanges share the ledger, and the audit never compared a node's genesis hash with its own.
- **Fix:** A node whose status names another genesis is listed as not checked, with both hashes. One that reports no genesis hash is still compared.
- **Cost:** None.
- **Test:** `TestNodeOfAnotherExchangeIsOnlyListed`.
