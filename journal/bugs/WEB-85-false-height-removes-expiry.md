# WEB-85: one node's false height removed a transaction's expiry

**Found by:** A model that tested the clients.

**How it showed:** The first of three nodes added 1,000,000 to the height of a ledger account. The transaction was valid for 1,000,198 blocks instead of 200 (C10).

**Cause:** The expiry counted from that one answer.

**First fix:** A height over 50 blocks above the last confirmed one was compared with three heads. That left 70 blocks, a minute without checks after each undecided one, WEB-110 and CLIENT-110.
Two nodes of another chain could also outvote the right one.

**Fix:** `ChainClock` replaces it, and applies the rule of [CLIENT-91](CLIENT-91-false-height-postpones-controls.md) to every deadline. The script gives 199 blocks.
On real nodes, a switch of 301 blocks had 299 or 300 left at its inclusion, with a lying, foreign, dead or paused node, and with two paused ones.

It differs from Go in two ways. A grant waits 3 s for a second node, because later cancels are signed after it (C10). Expiries reuse a result for 50 blocks while the height is plausible.
An unconfirmed result is reused for 5 s, doubling to 50 blocks, since otherwise each order in an overload would start a survey.

The page reads only the node that supplies its code (W1), so it has nothing to compare.

**Cost:** Two requests to each of up to eight nodes for each switch, grant and file, and otherwise once in 50 blocks. With one of two nodes down, a grant and most files are refused.

**Still open:** If fewer than two other nodes answer in time, the selected node is believed for a switch or an expiry, also while that result is reused. Two nodes cannot show which one lies.
Taking the lower height, or refusing, would let the second node fire the switch or stop every cancel (CLIENT-95). During reuse, one node can shorten an expiry by 53 blocks, or extend it as much if the ledger stalls.

**Tests:** `chain-clock.test.ts` crosses five kinds of deadline with lies, lags, silence and foreign nodes. 29 of its tests fail without the fix. "expected failure WEB-85" there shows the open case.
