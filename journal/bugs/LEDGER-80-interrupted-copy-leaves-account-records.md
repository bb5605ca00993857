# LEDGER-80: an interrupted chain copy left account records of abandoned blocks

**Found** by the model that fixed LEDGER-73, in a search for the same mistake. It was reproduced on the store.
After a copy of over 8 MiB was interrupted, and the chain continued with another block, the account history returned the state after the copied block.

**Cause.** `discardImport` kept the account records, on the assumption that a height and a branch number identify a block. A recovery reuses both.

**Fix.** It deletes the records above the head, with one seek for each account that has a history.

**Test.** `TestInterruptedImportLeavesNoAccountRecord`.
On real processes with the fix, a replica was killed after 8 MB of a copy, recovered, and continued with other blocks. All 1,200 account records that were read were right; without the fix, 51 were wrong.
