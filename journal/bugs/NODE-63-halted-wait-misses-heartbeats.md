# NODE-63: a halted node's wait missed its heartbeats while the ledger was silent

- **Found by:** a model that read the code; another reproduced it on real processes.
- **How it showed:** With the ledger paused for 25 s, three lines of the response to a wallet transfer were each 4.8 s late (A8).
- **Cause:** A halted node asks the ledger about such a transfer, and did so on the goroutine that writes the lines.
- **Fix:** The query runs on its own goroutine, and wakes the wait.
- **Cost:** A wait asks every 3 s, instead of at each line, which is 2 to 20 s.
- **Tests:** `TestHaltedNodeSendsItsHeartbeatsWhileTheLedgerIsSilent`. `TestOnlyAHaltedNodeFollowsOnlyAWalletTransferOnTheLedger` now expects its
  lines after 3 s, which is earlier.

A related lead is no bug. A halted node's portfolio can lack `wallet`, before and after a restart. The API documents that field as absent if the node would
have to ask the ledger. `/v1/ledger/accounts/{address}` answered in both cases, and the page reads that route unless the node is live.
