# CALL-60: the second block after a pause of the ledger paid late (open)

**Found by:** A model that ran the [promise check](../review-follow-up-fixes.md) in `fast`.

**How it showed:** After all replicas had been paused for 16 s, a withdrawal of the first block was paid in the third.

**Reproduced** with four signers and three replicas, after 3 of 39 pauses, on a machine with far more work than cores. Later blocks were sometimes late there too, so the load may be part of the cause.
In one log, the four signers got the first block over a span of 0.5 s, because each was waiting on another endpoint when the ledger returned. Whether that is the cause is not established.

**Test:** `call60_payout_after_pause.py`, which depends on timing and usually passes.
