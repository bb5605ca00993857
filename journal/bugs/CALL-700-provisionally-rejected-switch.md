# CALL-700: orders behind a provisionally rejected switch did not need it

**Found by:** The promise check, which a model ran with `SEED=2541856283 tools/promisecheck/run-local standard`.

**How it showed:** Three ladders lacked `NeedsSwitch`, although the switch before them in their lane executed and had 7 s left.

**Cause:** Block 213 included that switch, and the trade-only key had no valid grant at the time. The ladders were signed next. A fork then replaced the block, and block 217 applied the switch and the ladders.
Both clients ignored a request as soon as any block had rejected it. A comment argued that the switch is set anyway if a fork executes it. But it can fire before a delayed order arrives, which then rests without it.
The connector uses the Go client, and so had the same bug.

**Fix:** A request is ignored only by the calls that start after its failure is final. Until then an order needs the switch if it should be running with that request or without it.

**Cost:** A program that goes on trading after a rejected switch gets `switch_not_set` until the rejection is final, which takes two blocks.

**The check** was right, but had accepted the same mistake if the fork was at the switch's final height or the one before. It no longer does. It now also finds an orphaned result at an earlier height, which can
explain an order that needs a switch although its removal has executed. The stored record of rules version 6 has one such order, and its test now requires exactly that violation.

**Tests:** `TestOrderNeedsTheSwitchWhileThatShouldRun`, whose last step had expected the bug, `TestOrderThatWaitsPastTheFinalRejectionOfItsSwitchStillNeedsIt`, and "an order needs a rejected switch unless that rejection was final before the order's call" in `conditions.test.ts`.
