# CALL-4: a crashed TypeScript bot's orders rested after a final cancel-all

**Found by:** A model that tested 699c950e.

**How it showed:** A gateway delivered five orders 30 blocks after their bot had died.

**Cause:** A transaction was valid for 10 minutes.

**Fix:** Under rules version 6, `ConditionPolicy` gives each order a placement deadline and, while the last switch of this client was to run, the condition that it is set. Every operation also names its exchange.
The client takes the version from the last node that reported one: on the stream, or by a read if it is over 30 s old. A rejection as malformed causes another read.

**Cost:** 18 bytes an order and 9 for any other operation. An order that a wallet sends has 10 minutes, because its prompt counts. A test that moves the ledger's time must move the client's clock too.

**Test:** `web/client/test/conditions.test.ts`, the shared vectors, and `web/e2e/conditions.test.ts`.
