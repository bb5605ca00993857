# CALL-10: a Go order rested after a later cancel had succeeded

**Found by:** A model that tested 699c950e.

**How it showed:** `PlaceOrder` waited for its preflight, `CancelAll` followed a second later, and both succeeded (C6). A cancel by id also missed a waiting ladder that kept its order, as in CALL-3.

**Cause:** A cancel failed only the calls that had a credit ticket, and matched a ladder only by its new ids.

**Fix:** Each call registers with the `Sender` before its first read, and gets an ordinal. An urgent call fails the earlier ones that it would have undone, and ends their reads. A ladder with quotes waits for them instead, because two ladders that share a read would otherwise fail each other at random. A cancel by id fails every earlier unsigned ladder with quotes.

**Cost:** A context and two lock operations for each call. A cancel by id also fails an unsigned ladder of another market, because the client does not know the market of an id.

**Test:** `client/call_order_test.go`. `TestUrgentCallFailsTheWaitingCallThatWouldOutliveIt` expected a ladder to survive a cancel of another id, and now uses a cancel of another market for that.
