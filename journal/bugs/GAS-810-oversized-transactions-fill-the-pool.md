# GAS-810: transactions above the fee limit fill a relay's pool

**Found** by a model that tested the fix of [GAS-801](GAS-801-large-bundle-blocks-a-gateway.md). At 430 gwei under geth's default fee limit, eight accounts submitted 32 KB each. Each had first paid for 40 KB, so that the gateway admitted that much.
The gateway then refused another account's 4 KB with `mempool_full`. A trader's cancel executed in 1 s. With one large transaction, nothing was refused.

**Cause.** The relay posts no transaction that the fee limit excludes, but counts it against `poolBytesMax`. Unlike one behind a gap, it does not yield its room. Its sender pays nothing while it waits.
Before GAS-801's fix, such a bundle blocked every transaction of the gateway, so that fix stays.

**Open.** No fix was built. `makeRoom` could evict these entries and their successors. By reading, no-ops behind one can also take the room for cancels; that was not run.

**Test.** `TestExpectedFailureTransactionsAboveTheFeeLimitLeaveRoomInThePool`.
