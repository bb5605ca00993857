# NODE-600: After one slow answer, a node never tried another ledger endpoint

**Found by:** A model that tested the fix of LIMIT-5, which caused it. It was in no release.

**How it showed:** Every endpoint answered submissions after 2 s. Then the first answered none but kept streaming blocks, and the others recovered. No later call ended, including 783 cancels. 699c950e lost none.

**Cause:** The second copy waited 1.5 s plus twice the last answer's time, which exceeded the call's timeout of 5 s. Only an answer could lower that time again.

**Fix:** The copy waits at most 3 s. No call failed in the same case.

That reached only the second endpoint. Another model silenced the first two, and again no later call ended: 2,145 of 3,846 failed, against none with 699c950e. So a submission without an answer now resets the wait to 1.5 s.

**Cost:** A ledger that takes over 3 s gets each batch twice. After a timeout, it gets up to four copies until its next answer, as with 699c950e.

**What remains:** With two silent endpoints, the first submissions still time out. In the same case, 159 calls failed. No cancel did, but the slowest took 9.8 s instead of 5.8 s.

**Tests:** `TestSubmissionLeavesASlowEndpointThatHasGoneSilent` and `TestSubmissionAfterATimeoutPassesTwoSilentEndpoints`.
