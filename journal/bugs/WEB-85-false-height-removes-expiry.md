# WEB-85: one node's false height removed a transaction's expiry

**Found by:** A model that tested the clients.

**How it showed:** The first of three nodes added 1,000,000 to the height of a ledger account. The transaction was valid for 1,000,198 blocks instead of 200 (C10).

**Cause:** The expiry counted from that one answer.

**First fix:** A height over 50 blocks above the last confirmed one was compared with three heads. That left 70 blocks, a minute without checks after each undecided one, WEB-110 and CLIENT-110.
Two nodes of another chain could also outvote the right one.

**Fix:** `ChainClock` replaces it, and applies the rule of [CLIENT-91](CLIENT-91-false-height-postpones-controls.md) to every deadline. The script gives 199 blocks.
On real nodes, a switch of 301 blocks had 299 or 300 left at its inclusion, with a lying, foreign, dead or paused node, and with two paused ones.

It differs from Go in two ways. A grant waits at most 3 s for a second node, because later cancels are signed after it (C10). Expiries reuse a result for 50 blocks while the height is plausible.
An unconfirmed result is reused for 5 s, doubling to 50 blocks, since otherwise each order in an overload would start a survey.

The page reads only the node that supplies its code (W1), so it has nothing to compare.

**Second fix:** If a switch was signed from an unconfirmed value, and a vote that has arrived by its inclusion contradicts it, `cancelAllOrdersAfter` throws although the switch is set.
Grants and files are anchored instead of refused ([WEB-202](WEB-202-grant-refused-with-one-of-two-nodes.md)).

**Cost:** Two or three requests to each of up to eight nodes for each switch, grant and file, and otherwise two in 50 blocks. If the second of two nodes lies, each renewal of the switch works but throws.

**Failed attempt:** Without the reuse of unconfirmed results, 100 orders in 100 blocks started 100 surveys instead of 3, and with two silent nodes each waited 0.5 s. It corrects no expiry unless two other nodes answer.

**Still open:** If fewer than two other nodes answer in time, the selected node is believed for an expiry, also while that result is reused. It is believed for a switch if no other node answers, and can then shorten a grant by 200 blocks.
Taking the lower height, or refusing, would let the second node fire the switch or stop every cancel (CLIENT-95). An anchor on every order or cancel would cost a request each, and the same bytes could not pass through an honest node after a liar had supplied it.
During reuse, one node can shorten an expiry by 53 blocks, or extend it as much if the ledger stalls.

**Tests:** `chain-clock.test.ts` crosses five kinds of deadline with lies, lags, silence and foreign nodes. 29 of its tests fail without the first fix, and "a switch that is set reports a dispute" without the second. "expected failure WEB-85" there shows the open cases.
