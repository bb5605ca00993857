# NODE-600: After one slow answer, a node never tried another ledger endpoint

**Found by:** A model that tested the fix of LIMIT-5, which caused it. It was in no release.

**How it showed:** Every endpoint answered submissions after 2 s. Then the first answered none but kept streaming blocks, and the others recovered. No later call ended, including 783 cancels. 699c950e lost none.

**Cause:** The second copy waited 1.5 s plus twice the last answer's time, which exceeded the call's timeout of 5 s. Only an answer could lower that time again.

**Fix:** The copy waits at most 3 s. No call failed in the same case.

That reached only the second endpoint. Another model silenced the first two, and again no later call ended. Now only the second copy waits longer, and the third and the fourth follow after 3 and 4.5 s, as with 699c950e.

| With two silent endpoints, of 3,846 calls | Failed | Slowest cancel, s |
|---|---|---|
| 699c950e | 0 | 5.9 |
| Every copy waits up to 3 s | 2,145 | Never ended |
| A timeout resets the wait to 1.5 s | 159; 172 | 9.8; 10.1 |
| Copies after 3, 3.75 and 4.5 s | 4; 3 | 7.0; 6.8 |
| Copies after 3, 3 and 4.5 s (chosen) | 0; 0 | 6.0; 5.9 |

**Cost:** A ledger that takes over 3 s gets each batch three times, as with 699c950e.

**Tests:** `TestSubmissionLeavesASlowEndpointThatHasGoneSilent` and `TestSubmissionAfterASlowAnswerPassesThreeSilentEndpoints`. The second replaces a test that expected the first submission's timeout.
