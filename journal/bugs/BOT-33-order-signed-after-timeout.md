# BOT-33: an order was signed long after `--timeout`

**Found by:** A model that tested the connector's fixes before their release.

**How it showed:** With `--timeout 5s`, the first order during a network outage was placed when the outage ended, 30 s after its request.

**Cause:** The connector checked the request's deadline before it called the client. The client can then wait for a node or for credit, and the placement deadline starts at the signature.

**Fix:** The hook that reserves the sequence number checks the deadline too. Cancelling the call's context instead would also have abandoned the outcomes of signed orders.

**Cost:** One operation is decoded for each transaction.

**Test:** `TestOrderThatExpiresWhileItsCallWaitsIsNotSigned`.
