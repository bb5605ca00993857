# WEB-121: a stream ignored `custodyAddress`

**Found by:** A model that tested the clients.

**How it showed:** After a failover to a node of another exchange, `watchOrderBook` yielded that exchange's book (C11).

**Cause:** Only HTTP requests checked the node.

**Fix:** Each new connection reads the node's custody address before it subscribes. If every node contradicts it, the stream throws `BadRequest`. The tester's script passes.

**Cost:** With `custodyAddress`, one request for each connection.

**Test:** "a stream subscribes on no node that contradicts custodyAddress" in `stream.test.ts` fails without the fix.
