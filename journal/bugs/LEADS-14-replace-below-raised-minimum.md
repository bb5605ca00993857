# LEADS-14: a remainder below the minimum could not be repriced

- **Found by:** a model that followed the leads of other testers.
- **How it showed:** After a vote had raised `order_value_min` to 5 COIN, an ask worth 4.1 could not change its price. A partial fill had the same effect.
- **Cause:** The exchange and the Go client exempted a kept remainder only from the lot size.
- **Fix:** Rules version 4 also exempts it from the minimum if the replaced order is already below that, and the client leaves the decision to the exchange.
  Requiring that the value does not fall would forbid lowering an ask. An exemption for every remainder would make dust free: place a minimum bid, and reprice it to one tick.
- **Cost:** A replace that takes an order below the minimum is now rejected by the exchange, and no longer refused before it is sent.
- **Tests:** `TestReplaceKeepsOnlyARemainderThatIsAlreadyBelowTheMinimum`, which runs both versions, and `TestReplacementKeepsARemainderBelowARaisedMinimum`.
