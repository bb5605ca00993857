# CHAIN-16: a stranger halved the rate of payouts

**Found by:** A model that tested 699c950e.

**How it showed:** A stranger copied each batch from a lower address, and cancelled the copy once the relay had cancelled its own call. 2,000 withdrawals took 8 blocks (P2).

**Cause:** A relay cancelled for any sender with a lower address.

**Fix:** That of CHAIN-8. The next batch also follows a resumption in the same block, so that incomplete batches do not have the same effect.

**Cost:** See [evm-relay-certificates.md](../evm-relay-certificates.md).

**Test:** `TestRelayNeitherCancelsNorWaitsForAStranger`, `TestStrangerDelaysTwoThousandWithdrawalsByOneHeightAtMost` and `TestIncompleteBatchDoesNotWaitForFinality`.
