# CALL-703: with a slow clock, a TypeScript deadline counted from an old header

**Found by:** A model that read the clients at 5aca3725.

**How it showed:** The dead-man switch of an idle client whose clock is behind ended early by the age of its last header. Only a test has shown it.

**Cause:** `createDeadline` took that header's time without the time since its arrival, which placements and the Go client add.

**Fix:** It uses the same time as a placement.

**Cost:** None.

**Test:** "a deadline counts from the ledger's time if the client's clock is behind" in `trust.test.ts`.
