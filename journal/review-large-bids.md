# An independent test of large bids, late refunds and pacing

A model that had written none of them tested the fixes of [BIDS-700](bugs/BIDS-700-rejected-replacement-evicts.md), [BIDS-701](bugs/BIDS-701-reduced-bid-displaces.md), [CORE-400](bugs/CORE-400-lost-late-deposits.md) and RULES-30.
It ran four or six nodes and a simulated ledger as separate processes, in `standard`. None of the fixes caused a new bug.

## What broke

[LARGE-700](bugs/LARGE-700-small-queue-loses-late-dust.md): with `payout_queue_max` below 1,000, the fix of CORE-400 still lost dust. It is fixed.

## Large bids

Each round filled about four fifths of the admitted value with near bids. Five traders then sent bids of 17% to 24% of it, with cancels, replacements, reductions, ladders, stops, swaps and dead-man switches.
After each block, a checker summed the open orders exactly, and compared that with the limit, with the node's figure and with the lower bound of the case. It also compared the nodes' state hashes.

Ten runs checked 1,024 blocks, with 44 forks and 37 restarts at a snapshot interval of 5. No bound was exceeded, no new bid caused an eviction, and each audit was clean.

| Case | Runs | A bid of 23% |
|---|---|---|
| No fault | 3 | It rested and displaced one bid. Cancelled in its block, it displaced none. |
| A stale price, and then its return | 2 | The same, within the value that was held when the price became stale |
| An outstanding rotation from 15,000 to 10,000 KAL, and then its execution | 2 | The same. Behind refunds of 7,500, the bids stayed within 7,500. |
| The block that activates version 6, and the one before | 3 | It rested and displaced one bid in both. Cancelled in the activating block, it displaced none. |

`TestProvisionalBidsAgreeWithTheReference` failed under each of three mutations of the end of the block: the recorded older bids, the counted remainder and the deadline.
The model's admission at the end of a block has no dead-man switch, stale price, rotation or `fast` interval, so it cannot check those.

## Late refunds

A sender used every free transfer slot of a closed exchange, and one node was killed and restarted meanwhile. With `payout_queue_max` 4,000, the queue never passed 2,000, and all 8,000 deposits were refunded. Below half of the queue, a batch followed every ten blocks.

## Pacing

The book had 31,600 bids in 19,604 holdings. A price drop evicted part of it, one transaction made six deposits, and a second drop evicted nearly all. In two runs, two nodes restarted during the refunds and kept the others' state hash.

| Blocks before the second drop | The deposits waited | Longest refund | With 0.5.0 |
|---|---|---|---|
| 0 | 40 | 38 | 1 and 38 |
| 5 | 5 | 33 | |
| 6 | 5 | 32 | 1 and 33 |
| 12 | 5 | 26 | |

In the first row, the second eviction took every slot before a fifth block left any, which the promise on deposits allows.

## `lagging-nodes`

Its bound in `fast` was converted wrongly. [SCENARIO-1](bugs/SCENARIO-1-scenarios-miss-their-bounds-in-fast.md#lagging-nodes) has both derivations. The generated trace of `standard` is unchanged, and that of `fast` differs only in this bound.

## Not tried

An EVM chain, large bids in `fast` or in a listed market on real processes, ten large bids at once, a spent budget of visits, and nodes of 0.5.0 beside these.
