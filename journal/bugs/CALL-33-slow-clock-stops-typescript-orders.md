# CALL-33: a slow clock stopped every order of TypeScript and the page

**Found by:** A model that tested the fixes of 699c950e. The fix of CALL-4 caused it.

**How it showed:** In `fast`, with a clock 11 s behind, every order and ladder was rejected as `placement_late`. The client of 699c950e placed them with a clock an hour behind.

**Cause:** The placement deadline counted from the clock alone. Go, and TypeScript's other deadlines, also use the newest header that the producer has signed.

**Fix:** `Trust.getTimeMs` returns the later of the clock and that header's time plus the time since its receipt. No node can raise it. The test of a running switch uses it too.

**Not changed:** An EVM chain has no signed header, so the clock alone counts there. A clock that is over a minute ahead still gives `clock_ahead`.

**Test:** "a placement counts from the later of ..." in `web/client/test/trust.test.ts`. The browser test of midnight no longer moves the client's clock.
