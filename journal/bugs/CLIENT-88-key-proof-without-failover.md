# CLIENT-88: `operator key-proof` tried only the first ledger URL

**Found by:** A model that checked a record of requests against every promise.

**How it showed:** The command failed while the first of `ledger.urls` was unavailable.

**Cause:** `ProveNodeKey` built its client from that URL alone.

**Fix:** It uses the failover client with every URL.

**Test:** `TestKeyProofUsesTheNextLedgerURLIfTheFirstIsUnavailable`.
