# REPLICA-15: after a power loss of all, signers with an empty `data/` blocked the resume

**Found by:** A model that tested 699c950e.

**How it showed:** Two of four signers returned empty. Everything ran, `/v1/resume` named no missing key, and the ledger stayed stopped (L10, N2).

**Cause:** A report without headers counted as reported, but never as support, and no restarted peer had blocks to offer.

**Fix:** Such seats count once every seat has reported and at least one has shown headers of the chain. No signer is then left that could have a later block, so waiting gains nothing.

**Cost:** While a seat is absent, the emptied ones still do not count. `missing_keys` names that seat. If every signer is empty, the operator needs `--without-nodes`.

**Test:** `TestSignersWithoutHeadersCountOnlyOnceEverySeatHasReportedAndOneSupports`. `TestSignerWithoutHeadersAbstainsButEndsTheWait` required the stall with every seat present, and now requires it with one absent.

**Rejected:** Adopting a peer's heads. One restored signer could then supply a threshold while the only current one is unreachable.
