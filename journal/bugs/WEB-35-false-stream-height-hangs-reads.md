# WEB-35: one node's false stream heights made TypeScript reads hang

**Found** by a model that tested the clients. The first of three nodes added 10^9 to the height of each stream message. Beside `watchTicker`, `fetchBalance` neither resolved nor rejected within 100 s. It is a regression of 806a109.

**Cause.** `watchValue` raised `heightMin` with each message. A refused read lowered `heightMin` only if it was unchanged, and then repeated itself, without a bound, at the next false height.

**Fix.** A read is repeated once, at the confirmed height. `watchValue` also confirms a height that is over 20 blocks above `heightMin` before it adopts it, so that no read waits for every node's refusal. The script that showed the bug now resolves in 6 and 10 ms.

**Cost.** Such a height, usually a watcher's first, costs one status request to each node if the client has several. The watcher waits for their answers or failures.

**Limits.** A height that is at most 20 blocks too high is still believed, so reads can fail with `NetworkError` until the chain reaches it. The stream stays on its node.
With three real nodes and an inclusion height 15 blocks too high, `fetchBalance` threw twice, after 15 s each, and succeeded 45 s after the order. That error is documented. A smaller margin
would let reads go back after a failover to an honest node that lags (C7). A small excess did break the proof of a failure: see [WEB-60](WEB-60-false-height-fails-payment.md).

**Tests.** "a read is repeated once, at the confirmed height, while a stream raises heightMin" in `false-height.test.ts`, and "with nodes at block 100, stream height 1000000000 makes watchBalance read at block 100" in `stream.test.ts`. Both fail without the fix.

## An overstated sequence number in Go

The row also listed what remained of [KNOWN-9](KNOWN-9-overstated-sequence.md). A proxy raised the number in one response of two real nodes, with blocks of 200 ms:

| Excess | Transport | The first call before | The first call now |
|---|---|---|---|
| 5,000 | Stream | Final after 22 blocks | Unconfirmed at once |
| 5,000 | HTTP | Final after 14 blocks | Unconfirmed at once |
| 60,000 | Stream | Final after 47 blocks | Unconfirmed at once |
| 60,000 | HTTP | Open after 320 blocks, with 3,092 no-ops executed | Unconfirmed at once |

**Cause.** Go filled any gap that the ledger allows, up to 65,535 no-ops, and every later cancel waited behind them. TypeScript fills 1,000.

**Fix.** Through nodes, Go fills at most 4,096. Behind a longer gap the open calls end as unconfirmed, and later ones get the true number.

**A second cause,** in both clients, appeared only with that fix: the call hung on the stream. A node drops a transaction behind a gap, the client then moves to the next node, and each move restarts its count of blocks.
If blocks are short enough that the drop comes first, the lane never counted as stalled. A drop of a lane's first transaction now starts the search for a gap.

**Cost.** A transaction behind such a gap stays valid. It can execute when the lane reaches its number, unless it is settled first.

**Tests.** `TestGapOfThousandsDelaysNoLaterCancel`, and the last script of `testdata/client/delivery/failover.txt`.

## A false height on an EVM chain

On the simulated ledger, both clients now read only at heights that a signed header proves. An EVM chain has no such header, so one false height failed every later read.
If every node refuses a TypeScript read, and a current one is over 20 blocks below its height, the client now lowers that height and repeats the read. The last test of `failover.test.ts` shows it.

A Go `Trader` lowers it in the same way, but that read fails (`TestHeightFarAboveEveryNodeFailsOneReadOnAnEVMChain`).

**What remains.** A smaller excess cannot be told from the lag of an honest node. Bounding a claim by the elapsed time was rejected, because heights jump when an EVM chain's finality catches up, and reads would then go back (C7).
