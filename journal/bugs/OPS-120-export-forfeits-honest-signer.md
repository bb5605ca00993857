# OPS-120: the export forfeited an honest signer's bond

- **Found by:** a model that tested the operators' tools on real processes. It is a regression of [OPS-21](OPS-21-export-ignores-later-thieves.md).
- **How it showed:** A theft took the sequence number of the oldest batch, and the next sealed batch executed. The export named its honest signer as a thief, and owed its withdrawal again (X20, O7).
- **Cause:** Only the oldest outstanding batch counted as sealed.
- **Fix:** The export and the custody watch compare a transaction with every outstanding batch. The state machine is unchanged: it records only the first theft.
  The audit's finding, that such a batch is not the next one, is true and stays.
- **Test:** `TestSealedBatchBehindATheftIsPaidAndForfeitsNoBond`.
