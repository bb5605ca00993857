# API-13: Portfolio without wallet

**Found by:** A model that tested the read path.

**How it showed:** A portfolio topic did not get its wallet. A statement once answered 500 amid disk faults.

**Cause:** Loading the account table outdated no topic. A statement passed on the error of a history file or of a snapshot, which has no code.

**Fix:** A portfolio without a wallet is read again at the next block. Both errors of a statement are 503 `history_unavailable`.

**Cost:** One read for each block until the table is loaded.

**Tests:** `TestPortfolioOmitsTheWalletOfAnotherBlockAndIsReadAgain`, `TestStatementThatADiskFaultPreventsIsUnavailable`. A later check removed the fix and saw the failure.
