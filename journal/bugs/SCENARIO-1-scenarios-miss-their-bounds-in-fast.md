# SCENARIO-1: `all-failures` and `lagging-nodes` miss their bounds in `fast` (open for `all-failures`)

**Found by:** A model that ran [every scenario in `fast`](../profiles.md#every-scenario-in-fast). No promise broke in these two runs.

## `all-failures`

With 25 nodes the refunds took 91 blocks, and the bound is 50. It assumes that the leave seals every remaining refund. But a rotation waits for the refunds only if it lowers the collateral, and the smallest half of both 25 and 24 bonds has 12.
So the refunds stay paced, and slow signers pay two batches in each signing delay. With 20 nodes in lockstep they took 43 blocks.

Three changes were built, and measured in the outbox's test harness. Only one meets the bound, and it stops withdrawals after any brief stall, so none was kept.

| Pacing | 20,000 refunds with the scenario's slow signers | Longest withdrawal after a stall of 3 blocks, during 40,000 refunds |
|---|---|---|
| Two blocks ahead, as now | 75 blocks | 2 blocks |
| Eight blocks ahead | 61 | 4 |
| Forty blocks ahead | 58 | 4 |
| Seal everything once a batch is 3 blocks old | 47 | None is paid before the last refund |

## `lagging-nodes`

With 25 nodes, 15 consecutive blocks paid nothing, and the bound was 12. That bound was converted wrongly, and is now 23. In `standard` it is still 1. Two models derived it, and the second also from the trace:

1. `stall_blocks_max` counts the blocks between payments, so n converts to (n + 1) × 12 − 1, which is 23. Slow signers pay batches that were sealed 12 blocks apart at a distance of 18, which gives 17.
2. In `standard`, a bound of 1 passes every gap of up to 6 s between payments and fails every gap from 9 s on. In `fast`, 23 passes up to 6 s and fails from 6.25 s on, so it is no looser. 12 allowed only 3.25 s.
   The trace has its withdrawals in the first two of each 12 blocks, so up to 12 blocks lie between their batches. A needed signer takes 375 ms for each, or 4.5 s.
   That is 18 intervals, or 19 across a block's boundary, so a correct system shows 17 or 18 until the suspension.

A run with 25 nodes, `--lockstep` and `--block-interval 150ms` then showed 18, and one with 10 nodes in real time 17. Both still had the bound 12, and met every other expectation. One earlier run under rules version 5 had 26, which is unexplained and would still fail.
`TestStretchedStallBoundKeepsTheTimeBetweenPayments` holds the conversion.

## Other runs under rules version 6

All ran without `--lockstep`, on a shared machine with a load of 30 to 260. None had 100 nodes.

| Runs | Result |
|---|---|
| 30 scenarios in `standard` with 25 nodes | 25 passed at once. Five failed at the lowest scheduling priority. Four of those passed at the normal one: `refund-storm`, `all-failures`, `lagging-nodes` and `slow-minimum-set`. |
| The fifth, `refund-storm-forks` | It failed again, because the block after the replaced eviction lacked signatures. It passed with 8 nodes, and with 25 in lockstep. |
| `fast` with 20 nodes on four shared cores | `signer-rotation`, `slow-30` and `refund-storm-slow` passed. `refund-storm` left slots unused, and passed in lockstep. The refunds of `refund-storm-forks` took 62 blocks instead of 59, and those of `all-failures` 64. |

Without lockstep, the leaver of `all-failures` in `fast` also died before any of its signatures was used. In lockstep, five late withdrawals were its only miss, and nobody was suspended.
The other scenarios were not run.

**Test:** `TestExpectedFailureSlowSignersPayAPacedEvictionInFiftyBlocks`.
