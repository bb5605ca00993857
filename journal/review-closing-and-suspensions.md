# An independent test of late refunds, suspensions and replaced listings

A model that wrote none of them tested the fixes of CORE-301, CORE-302, CORE-307, RULES-3 and the refund of deposits after a closing. It used separate processes on four shared cores, except where it says model.

## What broke

- [RULES-50](bugs/RULES-50-alternating-signers-escaped-suspension.md), which the fix of CORE-301 caused, and [RULES-51](bugs/RULES-51-opening-reverted-voted-sizes.md), which is older. Both are fixed.
- A withdrawal from a successor to the closed custody is still lost. The closed exchange refunds it to the successor's custody, which refunds it in turn, and that transfer is ignored. The manual now says so.

## Slow signers

Each scenario ran with 100 nodes, `--lockstep` and `--block-interval 2s`, beside the same scenario on 699c950e. The new code had the fix of RULES-50, except in the first run of `refund-storm-slow`.

| Scenario | Longest latency in blocks, new and 699c950e | Suspended, both |
|---|---|---|
| `lagging-nodes` | 2 and 2 | 7 |
| `slow-36` | 2 and 2 | 10 |
| `slow-30-3x`, `slow-restart` | 5 and 5 | 7 |
| `all-failures`, refunds | 40 and 40 | 8 |
| `refund-storm-slow`, refunds in 8 runs | 41 in four runs and otherwise 40; always 40 | 7 |

One of those 8 runs had twice the delay, and in one the two networks ran in turn, where both took 40. The scenario permits 42. In the two late runs that were examined, the block after the eviction lacked its batch,
and no later block of refunds did. A suspension needs two missed blocks, and the first came after the last refund, so the rule for suspensions is not the cause. Why only the new code missed that block is unknown.

With `--block-interval 600ms`, `slow-36` failed alike on both: the blocks took longer than the slow nodes' delay, so nobody was suspended.

A model drove the registry with 30 signers, 21 patterns of irregular delays and five seeds of 60 blocks. Alternating groups delayed payouts by 295 blocks in total, against 160 under version 5; with the fix of RULES-50 it is 160.
In the other patterns, version 6 is at most 3 blocks worse than version 5.

## What held

- **On geth:** 121 transfers from `paying` on, among dust and transfers of 0, with a queue of 20, reorgs of up to 3 blocks and restarts. Only dust below the full queue's minimum was lost, and a blocked sender's refund became `refused`.
  The same held with version 6 activating during `paying`, where the earlier deposits were lost as version 5 demands.
- **On the simulated ledger:** version 6 activated during `paying` behind queued withdrawals, with forks and restarts. The closing payout followed in the next block, each later deposit was refunded once, and the node served a receipt.
  A theft after `closed` halted the node and left a refund queued.
- **Listings:** replacements of the markets, the supply, the part of the limit and the activation, by one owner and by four, with a restart, orders, a proved balance and an export. An open market kept its voted sizes, also in the successor.
- Every audit found no violation, apart from the theft. 49 simulation seeds passed.

`TestClosingEndsEveryOrderAndRefundsDepositsUntilTheLedgerRefusesThem` now expects a refund instead of `deposit_lost`. That is the new rule, and its block now passes the harness's checks too. The export's test only gained an assertion.

## Not tried

Scenarios on time or in `fast`, the TypeScript client and the page, a queue of 200,000 late refunds, a theft during `paying` with late refunds queued, the claim of a refused late refund, and two closed exchanges on one EVM chain.
