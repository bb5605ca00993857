# API-6: Responses mix blocks

**Found by:** A model that tested the read path.

**How it showed:** A portfolio and a preflight mixed two blocks.

**Cause:** The wallet and the quote could come from a later block.

**Fix:** Both must have the response's block hash.

**Cost:** A lagging node omits the wallet.

**Tests:** `TestPortfolioOmitsTheWalletOfAnotherBlockAndIsReadAgain`, `TestPreflightNamesTheBlockOfItsQuote`. A later check removed the fix and saw the failure.
