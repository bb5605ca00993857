# CLIENT-14: A paid withdrawal failed as `malformed`

**Found by:** A model that tested the trader's write path.

**How it showed:** A gateway stopped during the upload of a repetition, and answered 400.

**Cause:** The gateway called an interrupted upload invalid, and the client took any 400 for the ledger's refusal.

**Fix:** The gateway answers 503. The client counts a 400 as the node's failure if the transaction decodes.

**Cost:** None.

**Tests:** `TestInterruptedUploadIsNotCalledInvalid`, `TestStatus400DoesNotFailAValidTransaction`.
