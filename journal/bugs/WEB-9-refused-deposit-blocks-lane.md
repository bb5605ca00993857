# WEB-9: a refused deposit blocked its lane while one node was down

A model that tested the TypeScript client and the page found it.

- **How it showed.** With one of three nodes down, a valid deposit waited 200 blocks behind an unfunded one.
- **Cause.** A transaction that might be held kept its number until its expiry, and nothing consumed it.
- **Fix.** The no-op of WEB-1. It is also sent if the same node refuses twice because the others are down. The failure is then reported only once a second node confirms the no-op.
- **Cost.** That of WEB-1.
- **Test.** `web/client/test/failure-proof.test.ts`, "a refused payment does not block the next".
