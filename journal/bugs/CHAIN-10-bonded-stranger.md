# CHAIN-10: a gateway relayed without limit for anyone who bonded

**Found by:** A model that tested 699c950e.

**How it showed:** An account that had only bonded made a gateway spend 50 million gas in 24 s (E22).

**Cause:** The guard exempted every operator's address.

**Fix:** An operator pays like any account. Each address of a seat also has 64 unpaid fees a minute. A node's own heartbeats go to its deriver, and pass no gateway.

**Cost:** None. Calls that a node relays for a peer keep their own budget.

**Test:** `TestOnlySeatsHaveAnAllowanceOfTheirOwn`.
