# Review: pacing by the ledger, slow gateways and first calls

A model that wrote none of them tested the fixes of LIMIT-5, STREAM-4, STREAM-5 and LOAD-2 on real processes, on a busy shared machine. Each case ran once unless it has several figures.

## What broke

Three changes caused four bugs, all fixed: [NODE-600](bugs/NODE-600-hedge-after-timeout.md), [NODE-601](bugs/NODE-601-longer-route-refuses-orders.md),
[CLIENT-600](bugs/CLIENT-600-no-probes-after-silence.md) and [CLIENT-601](bugs/CLIENT-601-order-waits-for-frozen-handshake.md). [Another model](review-pacing-fixes.md) has tested those fixes.

One older bug stays open, [EVM-600](bugs/EVM-600-later-transactions-fill-the-fee-window.md). On an EVM chain, 3,000 orders in 10 s stalled a funded account's lane, and its `CancelAll` had not returned after 48 s. 699c950e does the same.

## What held

| Case | Result |
|---|---|
| The 23 reproductions of the calls' bugs | All pass. |
| A frozen leader, a pause of 2 s of the leader, all replicas or all gateways, and forks in 15% of the blocks, at 1,500 calls a second in `fast` | No call failed. The pause of all replicas had a gateway of 699c950e beside a new one. |
| A frozen leader in `standard` | No call failed. |
| Gateways lose their ledger for 3.5 to 5 s, and a cancel follows 150 orders; six rounds, in Go and TypeScript | No order rested, and none executed after it was reported failed. |
| A slow gateway with TypeScript, and with Go a second slow one that claims no delay | One move, and all 450 orders executed in order. The Go client stayed with the liar. |
| `slow-gateway`, `starve-signers` and `cut-region` of the benchmark | No violation and no failed cancel |
| An EVM deriver pauses for 2 s and 5 s, at 10 orders a second | No call failed. |

A cut-off region's orders fail as overloaded after 10 s. That breaks no promise: they are unsigned and safe to repeat, and its cancels still execute.

**Surges of first calls** vary too much here to compare builds. With the load of first-calls.md on 4 to 6 shared cores, 0% to 57% of the calls failed, and no cancel.
Over 1.8 requests for a call appeared only when the generator itself fell behind: in 0 of 9 runs before this review's hour, 3 of 9 and 4 of 12 with the two fixes of CLIENT-600, and 2 of 6 with both client fixes removed.

## Changed tests

| Test | Verdict |
|---|---|
| `TestForkSetsNoLimitWhileSigningTakesTwoBlocks` | It still pins the exact block. The old one was right for the old rule, and `TestForksDoNotHideStarvedSigners` bounds the new delay. |
| `TestVerificationWaitsOnlyAfterARecentOne` | It asserts the same, but no longer for a single client's backlog. |
| The two tests in `node_silence_test.go` | As strict |
| LIMIT-5's expected failure | It was deleted although the bug is open. A new one replaces it. |

## Not tried

The page, pacing on an EVM chain at a rate that starts it, and the peak and the crash with these fixes.
LIMIT-11 was only profiled. Its time is spread over the checks of each waiting transaction, so a fix needs indexes by lane, expiry and retry height.
