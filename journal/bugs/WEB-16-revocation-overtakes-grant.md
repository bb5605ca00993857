# WEB-16: a revocation timed out with the grant's submission, and the key still traded

A model that tested the TypeScript fixes found it.

- **How it showed.** With `callTimeoutMs`, `revokeTradeKey` during the grant of a new key threw `OutcomeUnknown` with the grant's submission. That became final, and the key traded.
- **Cause.** The two used different lanes, and the fix of WEB-4 ordered them inside the call: revoke, wait for the grant, revoke again. Whatever ended the call early, such as a timeout or an exit, left only a revocation that had executed first. A resumed grant was not known to that call at all.
- **Fix.** The sender signs a grant or a revocation in the lane of the key's other operations that are not final. The ledger then orders them, and a call has one transaction. This also covers `submitOperations`, and so the page.
- **Cost.** A revocation during the grant of a new key waits behind earlier deposits. A grant of a new key during another operation on it can put its transfer in the lane of cancels.
- **Test.** `web/e2e/client.test.ts`, "the submission of a revocation that timed out". Both cases failed before the fix.

No other TypeScript method waits for a transaction that is not its own. The older test of WEB-4 recognized the revocation by its lane, and now does by its payload. Recognizing it by its position made that test pass at c6e7c95.
