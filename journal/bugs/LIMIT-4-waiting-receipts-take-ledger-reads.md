# LIMIT-4: waiting receipts took all of a gateway's ledger reads

**Found by:** A model that tested 699c950e.

**How it showed:** During a payout stall, 3,000 waiting transfers made other clients' receipts and wallet reads fail (A11, A15).

**Cause:** Each wait repeated its whole search after every block, and asked the ledger for a transaction that was already final.

**Fix:** A search takes a final transaction from the history and keeps it. It runs again only once a batch has executed, and reads no link above the last batch. Clients take turns for the ledger's reads.

**Cost:** On an EVM chain a wait still searches the history after each block.

**Test:** `TestWaitingReceiptDoesNothingUntilABatchExecutes`, `TestReceiptOfAFinalTransactionAsksTheHistoryAndNotTheLedger`.
