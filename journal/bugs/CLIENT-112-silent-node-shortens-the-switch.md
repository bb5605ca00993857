# CLIENT-112: A silent second node shortened the dead-man switch

**Found by:** A model that attacked the fix of CLIENT-91, which caused it.

**How it showed:** The second of two nodes was paused. `cancel-after 4s` took 2.0 s instead of 0.6 s and left 11 blocks instead of 18, so the switch fired between renewals.

**Cause:** `compareWithHeads` waits 1.5 s for the silent node, and the period counted from the height before that wait.

**Fix:** Under CLIENT-91's rule, a renewal waits only for nodes that could override the selected one, so never for the second of two. Each reading advances by its age, so no wait shortens the period.
The script's renewals take 0.6 s and leave 18 blocks.

**Cost:** With three or more nodes of which no two agree, silent ones delay a `Trader`'s first renewal, and so each CLI command, by 1.5 s, and later renewals by 0.1 s.
A client cannot tell a silent node from a slow one without waiting, and a liar would otherwise win by answering first.

**Test:** `TestDeadlinesWithEveryCombinationOfNodes` fails without the fix.
