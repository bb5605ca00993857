# RULES-51: a market's opening reverted a passed vote on its sizes

- **Found by:** a model that tested the fix of CORE-307. By reading, 699c950e has it too.
- **Shown:** the owners voted a tick size of 0.1 for a scheduled market, 20 blocks before its opening. The vote passed, and the market opened with the listing's 0.001.
- **Cause:** a listing sets the sizes of the market that it opens, and `operator vote-market` accepted an earlier activation.
- **Fix:** the command refuses it, as `vote-delisting` does. The rules are unchanged: of two decisions, the later activation wins. That also holds if a replacement postpones the opening afterwards.
- **Test:** `TestVoteOnSizesMustNotPrecedeTheOpeningOfItsMarket`.
