# CLIENT-17: A signed file was refused for a cause that could end

**Found by:** A model that reviewed the fix of CLIENT-9.

**How it showed:** `tx submit` said "build and sign a new one" while the transaction that had taken the sequence number was only pending, or in a block that a fork could drop. A copy from an earlier submission could then execute besides the new file. It also said "nothing was executed" for a lack of funds.

**Cause:** `checkAdmissible` turned one node's account at its head into a `*RefusedError`.

**Fix:** A taken number and an expiry go through the delivery, which waits for finality and a second node. A lack of funds or of an account still sends nothing, but is unconfirmed.

**Cost:** Such a refusal takes four blocks. A file without funds has the code `unconfirmed` instead of `insufficient_funds`.

**Tests:** `TestSignedTransactionIsNotRefusedBeforeItsCompetitorIsFinal`, `TestSignedTransactionWithARevocableRefusalIsUnconfirmedAndNotSent`. Both fail without the fix.
