# CLIENT-305: of two concurrent deposits with a memo, one reverted

**Found by:** A model that tested 699c950e.

**How it showed:** On geth, two `kaldera deposit 10 USD --memo deposit` ran at once with one key file. The second failed with `reverted` and cost gas, in each of 3 pairs (C13).

**Cause:** The second read the token's allowance before the first had used it, and so sent no approval.

**Fix:** cbfbf69f, made for [CHAIN-5](CHAIN-5-go-wallet-replacements.md): a deposit with a memo returns only once a block holds it, so deposits take turns. In TypeScript, 01708536 disregards the allowance that pending deposits may still use. The tester's script passes.

**Cost:** Concurrent deposits with memos take two EVM blocks each.

**Test:** `TestConcurrentDepositsWithMemosDoNotShareAnAllowance`.
