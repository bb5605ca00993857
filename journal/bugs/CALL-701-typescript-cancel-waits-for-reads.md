# CALL-701: a TypeScript cancel waited up to 1 s for an earlier call

**Found by:** A model that compared the clients by reading.

**How it showed:** A cancel or a dead-man switch behind a call with a slow read was signed a second late. In Go it waits for no earlier call.

**Cause:** The fix of [CALL-3](CALL-3-cancel-misses-replacement.md) kept the call order with a timeout of 1 s.

**Fix:** A cancel overtakes as soon as its own reads have ended and an earlier call is still reading, and fails the calls that it would have undone. It first lets one turn of the event loop pass, in which the calls
that have shared its reads get their positions. So an order and a cancel that are started together still execute in that order.

**Cost:** An earlier order or ladder that needs a read of its own, such as a new catalog, now fails as `overloaded` if a cancel would have undone it, even if that read would have taken less than a second.

**What remains:** A cancel waits for the signatures of earlier calls that have their credit. One that a wallet sends keeps the order of the wallet's calls.

**Tests:** "a cancel is signed before any timer of over 0 ms ends ..." in `urgency.test.ts`.
