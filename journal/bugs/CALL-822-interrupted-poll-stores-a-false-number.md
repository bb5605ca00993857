# CALL-822: an interrupted poll stored an unchecked sequence number

**Found** by a model that tested LAST-722's fix, which left it. One of three nodes overstated the number by 5,000, and the others answered after 200 ms. A Go order timed out after 100 ms, and the next cancel-all ended as unconfirmed.

**Cause.** A poll that ended with its caller's context returned the claim, and the sender stored it as known. TypeScript's poll does not end with a call.

**Fix.** Such a poll returns the context's error, and nothing is stored.

**Test.** `TestCallThatEndsDuringASequencePollStoresNoNumber`.
