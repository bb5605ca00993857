# WEB-83: TypeScript calls never ended on a halted exchange

**Found by:** A model that tested the clients, and one that tried [CLIENT-60](CLIENT-60-settle-of-lost-transaction-on-halted-exchange.md) in TypeScript.

**How it showed:** After a theft, a withdrawal, a cancel and an order were still pending after 300 blocks.

**Cause:** Only deposits checked for a halt. A halted node reports neither an outcome nor a refusal.

**Fix:** After a stale update the tracker reads the status. On a theft, every waiting call throws `OutcomeUnknown`, as Go's ends as unconfirmed. All three calls of the script now do.

**Cost:** One status read in 5 s while updates are stale, and one for each update after a theft. The client still follows the transaction until `close`.

**Test:** The end of "after an unsealed custody transfer the page shows the halt and offers no deposit, and calls end" in `web/e2e/faults.test.ts`.
"a call ends as unconfirmed if its ... nodes have halted on a theft" in `failover.test.ts` fails once the tracker's check is removed.
