# DUST-800: geth's default fee limit stops even the smallest batch

**Found** by a model that examined [LAG-701](LAG-701-scenarios-lost-their-high-fees.md)'s measurements. With the default `--rpc.txfeecap` and a base fee of 206 gwei, one withdrawal was unpaid after 40 s and all four nodes reported `stalled`. No fix of this release caused it.

**Cause.** geth limits the gas limit times the fee cap to 1 ether. Every batch had a gas limit of 16.8 million, so its relay could offer at most 60 gwei, although a small batch needs under a million gas.

**Fix.** When a relay replaces its next transaction, and the fee limit keeps that below the market's price, it lowers the gas limit. It tries the limit that allows twice the price, and then the one that allows the price.
It takes one only if `eth_call` at the latest block succeeds with an eighth less, or for a resumption with a million less. So a batch that does not fit costs nothing.

Two cases needed more. A batch below the base fee is never mined, so it blocked the nonce of its predecessor's resumption; the relay now cancels it. And a replacement learned the limit by one eighth in each block, which took many blocks whenever the wallet had forgotten it; it now repeats at once.

| Option | Why not |
|---|---|
| A constant lower limit | Measured in LAG-701: large batches revert for ever. |
| A formula for each transfer | The token decides what a transfer costs. |
| Lower the limit of the first transaction | A call at the latest block cannot read that block's hash, which is usually the anchor. At the pending block, a stranger's transaction could make it fail. |

**Measured,** once each. The same withdrawals now take 4 to 5 s at 204 gwei. LAG-701's `steady` with the default limit pays all 67 payouts instead of 27. It still fails, because 30 withdrawals are late, by up to 2 blocks, so the scenarios keep their limit of 5 ether.
While the base fee swung between 38 and 326 gwei, with reorgs and killed derivers, all 276 withdrawals were paid, and the audit measured at most 3 heights. `refund-storm` with 10 nodes still passes.

**Cost.** Above about 50 gwei the operators now pay the market's price, up to `--fee-cap-gwei`. Other relays do not yield to a lowered copy, so they send and cancel their own: `steady` wasted 3.4 of 8.2 million gas, and the other run 5.0 of 12.4 million.

**What remains.** The first height is lost. The margins leave up to a third of the limit unused, and a batch above that waits with all later ones. Recipients can make a lowered call revert: [GAS-802](GAS-802-recipients-revert-a-lowered-batch.md). Bundles had the same problem: [GAS-801](GAS-801-large-bundle-blocks-a-gateway.md).

**Tests.** `TestBatchThatFitsTheFeeLimitIsPaidAtAHighBaseFee`, `TestNextBatchDoesNotBlockAResumptionUnderTheFeeLimit` and `TestFeeLimitIsLearnedAgainWithinOneBlock` each fail without their part of the fix.
No test fails without the resumption's larger margin. `TestExpectedFailureBatchJustWithinTheFeeLimitIsPaid` shows the unused part of the limit.
