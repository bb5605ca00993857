# LEDGER-121: a pending deposit let a small filler exclude its sender's cancel

**Found** by a model that tested the ledger's promises. A filler with 401 times a trader's coins excluded its deposit, and with it the cancel and the withdrawal in another lane,
for 12 of 12 blocks (L4, L5). Without the deposit, both were in the first block.

**Cause.** A transaction's rank counted all earlier ones of its sender, also those that were skipped.

**Fix.** A sender's lanes get equal parts of its share by balance. That alone would let a busy lane exclude a larger transaction of the same sender,
so in every fourth block it applies only to each lane's first 512 bytes.

**Cost.** One more sort of the pending transactions in a congested block. A large transaction beside its sender's busy lane can wait for the fourth block.

**Tests.** `TestSkippedTransactionDoesNotUseTheShareOfAnotherLane` and `TestBusyLaneDoesNotExcludeALargerTransactionOfItsSender`.
