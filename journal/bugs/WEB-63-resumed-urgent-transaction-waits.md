# WEB-63: a resumed cancel waited for an order's retry delay

**Found by:** A model that wrote the missing tests for the urgency of the dead-man switch and of a revocation, now in `urgency.test.ts`.

**How it showed:** Against a fake node that answered 503, an urgent record of `resumeSubmission` was sent only after the retry delay, which a node can extend to 10 s.

**Cause:** The tracker ended the delay before the record's check of the exchange. An order that was declined during that check began another.

**Fix:** It also ends the delay after the check.

**Cost:** One early retry for each such record.

**Test:** "a resumed urgent transaction skips a retry delay that began during its check of the exchange" in `failure-proof.test.ts`, which fails without the fix.
