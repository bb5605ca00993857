# CORE-7: the second decision of a block voided no ballot

- **Found by:** a model that tested the core.
- **How it showed:** An owner approved X and Z but not Y. X and Y passed in one block, and its ballot on Z survived.
- **Cause:** Only the first decision voided ballots, to bound the work.
- **Fix:** In rules version 4 each decision does. A pass over the ballots runs only if it removes a voter, so a block has at most one for each signer, and one more.
  The audit requires an order of the block's decisions in which none needs a ballot that an earlier one voided, and then deletes the ballots that any of them voids.
- **Cost:** Those passes.
- **Test:** `TestSecondDecisionOfABlockVoidsEarlierBallotsFromVersion4`, which runs both versions, and `TestBallotThatASecondDecisionVoidedIsReported`.
