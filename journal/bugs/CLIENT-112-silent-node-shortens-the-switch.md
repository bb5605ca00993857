# CLIENT-112: A silent second node shortened the dead-man switch

**Found by:** A model that attacked the fix of CLIENT-91, which caused it.

**How it showed:** The second of two nodes was paused. `cancel-after 4s` took 2.0 s instead of 0.6 s and left 11 blocks instead of 18, so the switch fired between renewals.

**Cause:** `compareWithHeads` waits 1.5 s for the silent node, and the period counted from the height before that wait.

**Fix:** After 1.5 s, `GetCurrentHeight` reads the height again and adopts up to 20 more blocks. That read is not compared, so a slow lying node can now add 40 blocks instead of 20.

**Still open:** The renewal is still delayed by 1.5 s. A shorter wait, for a slow node, is still taken from the period.

**Tests:** `TestCurrentHeightIncludesBlocksOfTheWaitForSilentNodes` fails without the fix. `TestSilentNodesDoNotDelayTheCurrentHeight` is the expected failure.
