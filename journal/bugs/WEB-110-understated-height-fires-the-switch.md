# WEB-110: One node's understated height fires the dead-man switch early

**Found by:** A model that attacked the fix of WEB-105. 4ae1d09 has the bug too.

**How it showed:** The first of three nodes understated the height in `/v1/network` by 55 blocks. A switch of 12 s, renewed after 2 s, cancelled the open order.

**Cause:** `HeightCheck.limitHeight` only lowered a height, and counted higher heads as a confirmation.

**Fix:** The rule of [WEB-85](WEB-85-false-height-removes-expiry.md) corrects both directions. In the tester's script the order now stays open.

**Test:** "the deadline of a switch is exact and has no delay if two honest nodes answer ..." in `chain-clock.test.ts` fails without the fix.
