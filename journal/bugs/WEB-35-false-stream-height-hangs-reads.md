# WEB-35: one node's false stream heights made TypeScript reads hang

**Found** by a model that tested the clients. The first of three nodes added 10^9 to the height of each stream message. Beside `watchTicker`, `fetchBalance` neither resolved nor rejected within 100 s. It is a regression of 806a109.

**Cause.** `watchValue` raised `heightMin` with each message. A refused read lowered `heightMin` only if it was unchanged, and then repeated itself, without a bound, at the next false height.

**Fix.** A read is repeated once, at the confirmed height. `watchValue` also confirms a height that is over 20 blocks above `heightMin` before it adopts it, so that no read waits for every node's refusal. The script that showed the bug now resolves in 6 and 10 ms.

**Cost.** Such a height, usually a watcher's first, costs one status request to each node if the client has several. The watcher waits for their answers or failures.

**Limits.** A height that is at most 20 blocks too high is still believed, so reads can fail with `NetworkError` until the chain reaches it. The stream stays on its node.
With three real nodes and an inclusion height 15 blocks too high, `fetchBalance` threw twice, after 15 s each, and succeeded 45 s after the order. That error is documented. A smaller margin
would let reads go back after a failover to an honest node that lags (C7). A small excess did break the proof of a failure: see [WEB-60](WEB-60-false-height-fails-payment.md).

**Tests.** "a read is repeated once, at the confirmed height, while a stream raises heightMin" in `false-height.test.ts`, and "with nodes at block 100, stream height 1000000000 makes watchBalance read at block 100" in `stream.test.ts`. Both fail without the fix.
