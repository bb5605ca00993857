# LEDGER-242: a refused recovery removed accepted losses

**Found** by a model that read the fix of LEDGER-230 (57cee27c), as its regression. A Go test confirmed it; it was not run on real processes.
A `ledger recover` that the watermark refused still removed the losses of other heads. Without another copy, a node on the abandoned branch could stop the ledger again. No data is lost.

**Cause.** `removeLossesOfOtherHeads` preceded the check of the watermark.

**Fix.** It follows that check, and still precedes the recovery's confirmation. A refused recovery still makes losses conditional, as a start does (LEDGER-90).

**Test.** `TestRecoveryThatTheWatermarkRefusesRemovesNoAcceptedLoss`.
