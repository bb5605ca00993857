# CORE-16: a signer could hold back an approved larger bond without a time limit

- **Found by:** a model that read the registry.
- **How it showed:** At `signers_min`, a signer asked to leave as its larger bond was approved, and kept its seat with the old weight. Over a day later it revoked the request and doubled its weight.
- **Cause:** A leaver's larger bond does not count, and only a candidate's unused approval lapsed. Owners who judge later ballots by the visible weights could so raise a coalition's share unawares.
- **Fix:** In rules version 4, an approval that is a day old falls to the seated bond while its signer asks to leave.
- **Cost:** Such a signer needs a new approval.
- **Test:** `TestRetainedLeaverCannotHoldBackAnApprovedBond`, which runs both versions.
