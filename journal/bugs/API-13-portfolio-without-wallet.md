# API-13: Portfolio without wallet

**Found by:** A model that tested the read path.

**How it showed:** A portfolio topic did not get its wallet.

**Cause:** Loading the account table outdated no topic.

**Fix:** A portfolio without a wallet is read again at the next block. The statement's status 500 was not investigated.

**Cost:** One read for each block until the table is loaded.

**Tests:** `TestPortfolioOmitsTheWalletOfAnotherBlockAndIsReadAgain`.
