# CHAIN-12: a node served old ledger accounts while its deriver caught up

**Found by:** A model that tested 699c950e.

**How it showed:** After a restart with an empty store, a node served sequence number 0 without a mark (A2).

**Cause:** Only `/v1/info` and `/v1/details` required a current deriver.

**Fix:** Every route requires it, except those of blocks, past authorities, resumption and certificates.

**Cost:** A deriver that is not current accepts no submission.

**Test:** `TestDeriverThatIsNotCurrentAnswersNothingThatDependsOnItsHead`.
