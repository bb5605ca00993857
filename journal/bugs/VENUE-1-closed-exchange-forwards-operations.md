# VENUE-1: a closed exchange's operations executed on its successor

**Found by:** A model that tested the [closing](../closing.md), before 699c950e.

**How it showed:** A `Trader` that had read nothing since the closing got `rejected` for a token transfer that had reached the ledger.

**Cause:** Only the clients checked for a closing.

**Fix:** The gateway refuses what its own exchange would reject. That left [CORE-300](CORE-300-syncing-node-of-closed-exchange.md).

**Test:** `TestExchangeClosesByVoteAcrossAForkAndARestart`.
