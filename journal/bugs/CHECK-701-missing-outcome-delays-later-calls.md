# CHECK-701: one transaction without an outcome delayed later calls, which then lost theirs

**Found by:** A model that tested the fix of [STREAM-2](STREAM-2-no-node-has-the-outcome.md). It also shows without that fix.

**How it showed:** A gateway failed after it had passed an order on, and the only other node had `api.trading_history = false`. That order ended as unconfirmed, as intended.
But later orders took up to 7.7 s instead of 0.7 s, and a later cancel-all had not returned after 20 s in TypeScript and over Go's HTTP.

**Cause:** Each repetition of the order counted as a failure of every node, which delays all transactions. A later call was then due together with it, and shared its request.
The node submitted both and failed the request, and by the next attempt it lacked the second outcome too.

**Fix:** In both clients, a transaction for which a node has lacked the history gets its own retry delay, like a resumed one. All later calls then took 0.7 to 1.1 s.

**Cost:** None. A call that happens to be due at the same time can still share the request, and end as unconfirmed.

**Test:** "a transaction that a node lacks the history for delays no later one" in `testdata/client/delivery/outcomes.txt`, which both clients run.
