# LIMIT-6: after a reconnect, outcomes arrived at 100 a second

**Found by:** A model that tested 699c950e.

**How it showed:** 5,229 repeated final orders took 53 s, while the bot's reads got 429 (A11, A26).

**Cause:** Each outcome from the history took 2 units of the request rate.

**Fix:** A submitted transaction that the history has in a final block takes 5 operations of the rate of outcomes instead, which allows 4,000 a second.

**Cost:** They still arrive as JSON, and no waits are reserved for urgent transactions.

**Test:** `TestOutcomesOfRepeatedFinalOrdersLeaveTheRequestRate`.
