# WEB-82: `resumeSubmission` believed a record's fields and any chain

**Found by:** A model that tried [CLIENT-63](CLIENT-63-settle-believes-mistyped-flags.md) in TypeScript.

**How it showed:** A stored deposit had lost its `expiryHeight`. It failed as expired and safe to repeat, and a copy then executed.

**Cause:** The proofs of failure use the record's id, lane, sequence number and expiry, which nothing compared with its signed bytes. A record without `custodyAddress`,
as 979d1d4 and 4d932fe wrote them, was also resumed on any chain.

**Fix:** A contradiction throws a `KalderaError`, and another chain ends the submission with one. Nothing is sent. The page shows that error with its unknown outcome, and resumes the other records.

**Cost:** One hash for each resumed record.

**Tests:** "a record whose ... contradicts its signed bytes is not resumed" in `failure-proof.test.ts` and "a record without a custody address is not resumed on another chain"
in `failover.test.ts` fail without the fix. The page's test is "a stored withdrawal whose record is damaged is shown as unknown".
