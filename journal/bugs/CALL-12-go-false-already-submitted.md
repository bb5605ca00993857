# CALL-12: one node made an unsent payment `already_submitted`

**Found by:** A model that tested 699c950e.

**How it showed:** A node that called every transaction pending kept `tx submit` from sending a withdrawal (C14, C17).

**Cause:** `checkSubmittable` took its word.

**Fix:** A pending transaction is delivered again, which is safe. An included payment is `already_submitted` only with its receipt, and is otherwise delivered too. If a check then prevents the delivery, the call is unconfirmed.

**Cost:** Submitting a file again while it is pending now succeeds with its one outcome.

**Test:** `TestNodeCannotMakeAnUnsentPaymentAlreadySubmitted`.
