# CALL-11: a fork moved a memo's order behind its cancel-all, unreported

**Found by:** A model that tested 699c950e.

**How it showed:** A fork included a deposit with an order in its memo after a later cancel-all. The order rested, and the wait for finality returned no error (C23).

**Cause:** The two use different lanes, and both clients assumed that a cancel-all has always met its goal.

**Fix and tests:** See [CALL-2](CALL-2-go-finality-hides-changes.md), and [CALL-70](CALL-70-later-ladder-loses-quote.md) for the present design: the cancel reports the order that it has missed.
