# BOT-8: the example market maker's quotes survived its crash

**Found by:** A model that tested 699c950e.

**How it showed:** The maker was killed while the ledger paused for 8 s. Its switch fired, and a delayed ladder then placed six quotes again.

**Cause:** Nothing tied an order to the switch that was meant to cover it.

**Fix and tests:** Those of [CALL-4](CALL-4-late-orders-in-go.md).
