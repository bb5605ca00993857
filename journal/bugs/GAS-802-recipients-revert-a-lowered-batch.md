# GAS-802: recipients can make a batch with a lowered gas limit revert

**Found** by a model that tested the fix of [DUST-800](DUST-800-fee-limit-stops-small-batches.md), which caused it. At 200 gwei under geth's default fee limit, 62 recipients emptied their token balances just before the batch, and refilled them afterwards, three times.
Five calls of the relays reverted, for 6.2 million gas or 1.3 ether. All 62 were then paid once, after 5 heights instead of 3. A second run had four such reverts, and the control none. With 50 or 90 recipients the limit sufficed.

**Cause.** `eth_call` measures transfers to existing balances, and one to an empty balance costs 17,100 gas more. That exceeds the margin of an eighth. The contract reverts a batch that runs short below 8 million gas, so nothing becomes a refusal.

**Open.** No fix was built. The fix of DUST-800 stays, because without it no batch at all is paid at that price. A higher `--rpc.txfeecap` avoids both.

| Option | Why not, by reading |
|---|---|
| Always take the highest gas limit that the price allows | It only changes the number of recipients that are needed. |
| Add 17,100 gas for each transfer | It does nothing against other changes of a token's cost, and fewer honest batches fit. |
| Stop lowering the limit after a revert | One attempt would then stop all payouts until the price falls. |

The recipients pay for two transfers each in every round, at the same base fee.

**Test.** `TestExpectedFailureRecipientsCannotMakeALoweredBatchRevert`, which also requires that each is paid once afterwards.
