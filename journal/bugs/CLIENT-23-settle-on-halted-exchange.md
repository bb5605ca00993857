# CLIENT-23: `tx settle` never decided a transfer on a halted exchange

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** A transfer between wallets was final on the ledger, and the command still ended as unconfirmed.

**Cause:** It first waited for a no-op, whose finality a halted node never reports. That node's lookup also called every later transaction pending.

**Fix:** The command sends no no-op if two nodes report the transaction as final. A halted node reads a later final block from the ledger, and reports a transaction that only transfers between wallets. CLIENT-60 covers one that the ledger has not included.

**Cost:** Two more reads for each settlement. Such a lookup costs 20 more units and the download of a block.

**Tests:** `TestFinalTransferIsSettledWithoutAnotherBlock`, `TestHaltedNodeFindsOnlyAWalletTransferAfterItsHead`. Both fail without the fix.
