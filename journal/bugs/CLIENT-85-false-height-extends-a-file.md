# CLIENT-85: One node could extend the validity of an unsigned file

**Found by:** A model that repeated a bug of the TypeScript client with the CLI.

**How it showed:** The first of three nodes added 1,000,000 to an account's height. `withdraw --unsigned` then wrote a file that expired after block 1,028,826 instead of 28,826.

**Cause:** `requestSignature` computed the expiry from one node's answer.

**Fix:** With several nodes, the height passes `confirmHeight`. That costs one status request to each node. If no other node answers, the height stands.

**Test:** `TestOneNodeCannotExtendTheExpiryOfAnUnsignedTransaction`.
