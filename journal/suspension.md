# Suspension instead of removal

## Problem

Version 1 removed lagging signers without bound. Congestion makes honest heartbeats look late, so 18 of 100 operators obtained
the threshold. Each removal also lowered the limit, and a set at `signers_min` could remove nobody.

## Result

Worst withdrawal latency in blocks. Version 2 was measured with real replicas on a simulated clock, which is deterministic:
`go test ./internal/replica -run SlowSigners -v -nodes 100`. The version 1 figures are earlier runs of real processes.
[Signature routes](signature-routes.md) has the trigger's timing and the alternative of a fixed 64% threshold.

| Fault | Version 1 | Version 2 |
|---|---|---|
| 30 of 100 at 1.5 intervals | 11 | 3 |
| 36 of 100 at 1.5 intervals | Not run | 3 |
| 30 of 100 at 3 intervals | 35 | 8 |
| 30 of 100 at 10 intervals | 142 (12 of 40) | 29 |
| 8 of 25 at 1.5 intervals | 322 | 3 |

## Decisions

The rejected rules were worked through on paper and not built, so they have no figures. The kept ones are tests in
`internal/core/registry/suspension_test.go`.

| Rejected rule | Counterexample | Kept rule |
|---|---|---|
| Verify each post on arrival | A storm posts 4,000 signatures in one block | Store the first post of each signer for 128 batches; verify those of the oldest, once it has missed a block: at most 100 a block |
| Any transfer reduces a block's room | Anyone can fill blocks and so prevent suspension | Only custody's own transfers do |
| Every valid post is on time | 6 of 36 slow nodes post late, 7 are suspended, and the threshold still needs slow nodes | Rely first on the posts of the next block; on all posts only if those are too few |
| Suspend the largest first | With a budget of 100, a weight of 60 excludes two of 50 | Also try without the largest candidates. This is not an exact knapsack solution. |
| A cooldown always runs to its end | Recovered nodes occupy the budget while others fail | They return early if nothing else restores the threshold |
| The budget is 10% for any threshold | With a threshold of 52%, 47% could move the coins, with less bond than the collateral | The active threshold stays a majority of the elected weight |
| A voluntary rotation needs a healthy threshold | A lag of 3 is healthy, and makes payouts take 4 blocks | Its threshold must also lag no more than the present one |
| It needs a threshold with lag 0 | A ledger that delays every heartbeat would stop all rotations | The same relative rule |

## Costs

- After two blocks a dead node looks like a slow one. An outage of 30 to 36% therefore seals a suspension, which executes when
  enough nodes are back. It changes neither the elected set nor the limit.
- The old threshold must sign the suspension. It cannot help against 30% that never sign again.
- With 10% suspended, the loss of 27% of the elected weight stops payouts, instead of 30%.
- The registry's share of a healthy block of 100 signers is 82 and 85 µs, against 70 and 77 µs under the version 1 rules
  (`BenchmarkHealthyBlock`, two runs each on a loaded machine). The profile puts most of the difference in the weighted medians.
