# CHAIN-5, CHAIN-17, and the Go side of EXTERN-2 and CHAIN-13

**Found by:** A model that tested 699c950e.

**How it showed:** No command settled a sped-up withdrawal (E5). A deposit had the time of its EVM block instead of its height's (A1). By reading, a speed-up with a suffix or a wrapper counted as a failure, and two concurrent deposits with memos shared one allowance.

**Cause:** The replacement's hash was only in a message. The outcome kept the wallet's header. `checkReplacement` compared the bytes of the call. The allowance was read before the previous deposit had used it.

**Fix:** `UnconfirmedError.ReplacementID` names the replacement, and the hint prints its command. The verified receipt supplies the header. A call has failed only if the replacement is empty, is another direct call of custody or a coin, or has no log of those. Deposits with memos take turns until a block holds each.

**Cost:** Concurrent deposits with memos take two EVM blocks each.

**Test:** `TestHintOfAReplacedCallSettlesItsReplacement`, `TestOutcomeHasTheTimeOfItsReceipt`, `TestConsumedNonceProvesFailureOnlyForADifferentCall`, `TestConcurrentDepositsWithMemosDoNotShareAnAllowance`.

Go does not have CHAIN-7: a random fee cap gives equal calls different hashes, and it never adopts another hash.
