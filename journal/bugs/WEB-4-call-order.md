# WEB-4: concurrent calls executed out of call order

A model that tested the TypeScript client and the page found it.

- **How it showed.** A revocation overtook the renewal that was called before it. After a refused deposit, the third overtook the second.
- **Cause.** A grant made its reads before it joined the signing queue. The sender gave a call the lowest free sequence number.
- **Fix.** The grant reads inside its builder. A call gets the number above the highest tracked one. The grant of a new key uses the transfer lane, so a concurrent revocation waits for both to be final, and revokes again if the key is still listed. WEB-16 replaced that wait.
- **Cost.** That revocation takes up to four blocks instead of one.
- **Test.** `web/client/test/trading.test.ts`, "a revocation is signed after a grant"; `web/e2e/client.test.ts`, "a revocation that is called after the grant of a new key"; `web/client/test/failure-proof.test.ts`, "later calls keep their order".
