# CLIENT-91: One node's false height postponed a trade key's expiry and the dead-man switch

**Found by:** A model that looked for CLIENT-85's mistake elsewhere.

**How it showed:** The first of three nodes added 1,000,000 to its height. At block 29, `trade-key grant --expires-in 1000` granted until block 1,001,029,
and `cancel-after 200` then set the switch to block 1,000,233.

**Cause:** `GetCurrentHeight` returned the height of one preflight.

**Fix:** `compareWithHeads` asks the first eight nodes, and the first two that agree confirm or replace the height. If no two agree and one is over 20 blocks lower,
a grant fails. The same commands now give blocks 1,029 and 233.

**Cost:** One status request to each of those nodes for every call. While fewer than two answer, a silent one delays the call by 1.5 s.

**Still open:** One node can shift the height by 20 blocks, or by 40 if it answers slowly (CLIENT-112). If no other node answers, its height is believed, because a bot must be able to renew its switch through the last
node. For a switch or an order, that also holds if only one other answers (CLIENT-95). Without two that agree, a height that is too low is also believed, which ends a grant or a switch's period early.

**Tests:** `TestOneNodeCannotFalsifyTheCurrentHeight` fails without the fix. `TestFalseHeightIsRefusedWhileOtherNodesAreSilent` is the expected failure.
