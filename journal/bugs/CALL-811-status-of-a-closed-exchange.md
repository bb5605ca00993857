# CALL-811: TypeScript's `fetchStatus` was `ok` on a closed exchange

**Found** by a model that tested the clients.

**Cause.** The status considered the node, the payouts and the price, but not a closing.

**Fix.** It is `shutdown`, with a warning, once a closing has begun. A closing that is only scheduled changes nothing.

**Test.** "in the closing's stage..." in `trading.test.ts`.
