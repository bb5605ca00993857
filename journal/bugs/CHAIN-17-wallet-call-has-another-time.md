# CHAIN-17: Go reported another time for a wallet's call than its block has

**Found by:** A model that tested 699c950e.

**How it showed:** With several EVM blocks in a height, a deposit's final outcome was up to one height too early (A1, C1).

**Cause:** The outcome combined the ledger's height with the time of the receipt's EVM block.

**Fix and tests:** Those of [CHAIN-5](CHAIN-5-go-wallet-replacements.md).
