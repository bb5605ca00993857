# WEB-95: `resumeSubmission` accepted another signer's record

**Found by:** A model that tested the newest fixes of the TypeScript client.

**How it showed:** A bot with a new key resumed the old key's records. Its later cancels waited behind a gap until they expired, and a deposit that was reported as failed was then credited (C1).

**Cause:** The sender applied the record's sequence number to its own account, and took its own no-op as the proof of failure.

**Fix:** `validateRecord` throws unless the signed sender is the client's signer.

**Cost:** A record needs a client with the signer that made it.

**Test:** "a record of another signer is not resumed" in `web/e2e/client.test.ts`, which fails without the fix.
