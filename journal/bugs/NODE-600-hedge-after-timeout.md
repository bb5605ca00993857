# NODE-600: After one slow answer, a node never tried another ledger endpoint

**Found by:** A model that tested the fix of LIMIT-5, which caused it. It was in no release.

**How it showed:** Every endpoint answered submissions after 2 s. Then the first answered none but kept streaming blocks, and the others recovered. No later call ended, including 783 cancels. 699c950e lost none.

**Cause:** The second copy waited 1.5 s plus twice the last answer's time, which exceeded the call's timeout of 5 s. Only an answer could lower that time again.

**Fix:** The copy waits at most 3 s. No call failed in the same case.

**Cost:** A ledger that takes over 3 s gets each batch twice.

**Test:** `TestSubmissionLeavesASlowEndpointThatHasGoneSilent`.
