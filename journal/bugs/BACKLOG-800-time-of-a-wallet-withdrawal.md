# BACKLOG-800: Go reported another time for a wallet's withdrawal than its block has

**Found by:** A model that [tested the fix](../review-untried-fixes.md) of [CHAIN-17](CHAIN-5-go-wallet-replacements.md), which had missed this case. By reading, 0.5.0 has it too.

**How it showed:** With four EVM blocks in a height, the final outcome of `withdraw` and of `tx settle` had an earlier time than the node's, in 8 of 8 withdrawals (A1, C1). Deposits had the right one.

**Cause:** That fix takes the header from the receipt. The receipt of a paid withdrawal has only the payment, so the outcome kept the time of the call's own EVM block.

**Fix:** Once the outcome is proved, the client reads the height's last block from its EVM endpoint.

**Cost:** One request for each proved call of a wallet. A failed one is repeated until the call's context ends.

**Test:** `TestHeightHasTheTimeOfItsLastBlock` covers the read. Only the tester's script on geth covers its use: 4 of 4 withdrawals were wrong before the fix, and none after it.
