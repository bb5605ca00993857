# HANDOVER-2: the audit called a block that a handover had delayed `unexplained` (partly fixed)

- **Found by:** a model that tested the [handover of the producer key](../producer-handover.md#the-late-block).
- **Cause:** The replicas reconnect when they retire the key. One block is late, and the interval after it is too short for a batch.
- **Fix:** The audit reports `producer_handover` for the blocks of the 2 s after the handover is final, and one more, if it finds no other cause. That excuses no missed deadline.
- **What remains:** The late block. Avoiding it needs the new links before the old ones close, which was not tried.
- **Test:** `TestDelayIsAttributedToAHandoverOnlyWhileTheKeyIsRetired`. The run with distant replicas was not repeated.
