# CLIENT-22: `tx settle` believed one node that its no-op was final

**Found by:** A model that tested the fixes of the API and the clients.

**How it showed:** One dishonest node of three kept a transfer, reported the no-op as final, and submitted the transfer after the user had repeated it.

**Cause:** A no-op is no payment, so no second node confirmed it. Two nodes confirmed only that the transfer was unknown.

**Fix:** That no-op is confirmed like a payment. If an order or a cancel has taken the number, the no-op is sent after it, and two nodes confirm its refusal.

**Cost:** One more request, and four more blocks in the second case.

**Tests:** `TestOneNodeCannotInventTheNoOpThatSettlesAPayment`, which fails without the fix, and `TestPaymentWhoseSequenceNumberAnOrderTookIsSettledAsRefused`.
