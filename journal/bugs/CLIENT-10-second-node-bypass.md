# CLIENT-10: One node invented a success despite `ConfirmOnSecondNode`

**Found by:** A model that tested the trader's write path.

**How it showed:** It answered stage `final` with an inclusion that was not final.

**Cause:** Confirmation looked at the outcome, and resolution at the stage.

**Fix:** Both use the outcome, and a contradiction is the node's failure. Two nodes must agree on the block, the reasons, the payouts and the fills, also for `WaitIncluded`.

**Cost:** A `Sender` confirms inclusion and finality separately.

**Tests:** `TestStageThatContradictsItsOutcomeIsNoSuccess`.
