# LEDGER-1: any account could crash the leader

**Found** by a model that tested the ledger. In a full mempool, an account replaced its only pending transaction and then spent the same coins again. Two leaders in turn exited with "an admitted transfer exceeds the balance".

**Cause.** A sender with 0 bytes left its eviction heap but kept its index there, and the replacement added the same sender again. The panic came before its transfer was reserved. net/http recovered it, so the next block used a corrupt mempool.

**Fix.** The sender's eviction state is cleared when it leaves. Any panic under the ledger's mutex now discards the mempool, reloads the accounts if a block was being built, and ends the leadership, so that senders resubmit.

**Cost.** An election after a panic.

**Tests.** `TestSenderReplacesItsOnlyTransactionInAFullMempool` and `TestPanicDiscardsTheMempoolAndEndsTheStreams`.

**Other options.** Exiting after a panic would let the next such bug stop each leader in turn.
