# CALL-1: a mistyped price executed after a failover to HTTP

**Found by:** A model that tested 699c950e.

**How it showed:** A Go `Trader` lost its gateway, and the next was behind a proxy without WebSockets. An order sold 99 KAL at 0.5 against a best bid of 3.9 (C27).

**Cause:** The client left the price check to the stream's `FlagPriceGuard`, and the HTTP fallback dropped the flag.

**Fix:** The transport never sends a flagged transaction over HTTP. The `Sender` first checks its price against a new preflight, and otherwise replaces it with a no-op. An order that the ledger already knows is still delivered, so that its outcome is reported.

**Cost:** One shared read for the orders that were signed between the loss of a stream and the fallback.

**Test:** `TestPriceIsCheckedAfterAFailoverToHTTP`, `TestOrderThatExecutedBeforeAFailoverToHTTPIsNotCalledFar`.

**Rejected:** A guard in `POST /v1/submissions`. A node of 0.5.0 refuses an unknown field and ignores an unknown header, so the client would have needed its own check anyway.
