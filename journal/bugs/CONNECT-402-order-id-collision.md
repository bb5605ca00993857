# CONNECT-402: two client ids can have one order id

**Found by:** A computation in the [connector's design](../binance-connector.md#a-lost-directory). A collision search found the pair in the test.

**How it shows:** With a million stored orders, one new client id in three billion gets `Duplicate order sent.` Nothing executes, and another id works.

**Cause:** The order id is a hash of 51.6 bits, and it is all that the chain records of a client id.

**State:** Open. No fix is possible for a new directory: there are more client ids than order ids, so the chain cannot tell a repetition from a collision, and accepting it could execute an order twice.
A kept directory could tell them apart and derive a second order id. That was rejected, because 0.5.0 and a new directory would have to find that id too, or else execute the client id again.

**Test:** `TestExpectedFailureUnusedClientIDIsNoDuplicate`.
