# CHAIN-32: one trader's tips made `verify` refuse a working endpoint

**Found by:** A model that tested the fixes of the EVM chain. The fixes of EXTERN-1 and EXTERN-4 caused it.

**How it showed:** One wallet tipped 200 gwei on an otherwise idle chain, on which batches paid 2 gwei. `kaldera-evm verify` refused geth's default fee limit, so no operator could join.
In a test on geth with a least tip of 5 gwei, the same traffic made a relay tip 53 gwei.

**Cause:** Both took `eth_maxPriorityFeePerGas` for the endpoint's least tip. It follows the tips of recent blocks, which anyone can raise.

**Fix:** After a refusal, the suggestion at most doubles a relay's tip. `CheckFeeLimit` lets an unfunded relay wallet learn the endpoint's limits, so it refuses only what a relay could not send.

**Cost:** From 2 to 25 gwei, a relay has four refused submissions in place of one, once in 64 blocks.

**Test:** `TestLaunchAcceptsAnEndpointWhoseSuggestedTipExceedsItsFeeLimit` and `TestSuggestedTipAtMostDoublesTheEndpointsLeastTip`.
