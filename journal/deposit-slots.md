# Transfer slots for deposits

## Problem

Custody has priority, and rules version 2 filled all 500 transfer slots from its queue. With 500 dust withdrawals a block, a deposit
waited until the dust ended. Each full block also reset the count of blocks that lacked signatures, so slow signers were not
suspended on the evidence of their posts.

## Options

| Option | Judgement |
|---|---|
| Always leave 100 slots | Not built. It costs 20% of the throughput. |
| Leave min(100, 5 + 2u) slots after u other transfers, or 100 if those filled the block | Prototyped. 500 withdrawals take 2 blocks, and 2,000 take 5. |
| Leave slots at every fifth height | Not built. It needs no state, but makes one burst of 500 in five take 2 blocks. |
| Bound the outstanding transfers to 1,000 or fewer | The prototype lost 10 to 50% of the throughput in a partition. |
| The second rule, after four consecutive blocks with at least 400 payouts | Chosen. It costs one counter in the state. |

The count includes the blocks that the outstanding batches will fill. Otherwise 2,000 transfers that were sealed in a stall would be
followed by three more full blocks. A block with a reserve still has 400 payouts, so the reserve stays until the queue ends.

Two rules were added to the design, both from counterexamples on paper:

- With four blocks outstanding, dust in alternating groups of 495 and 5 fills the reserve again, because the ledger packs both
  batches into one block. A deposit then waits 7 blocks. So a batch that would fit an outstanding reserve is not sealed yet.
- 2,000 outstanding transfers in batches of 400 are five blocks ahead of a limit refund. So the bound is four ledger blocks.

A block without room leaves the count toward a suspension unchanged. The suspension itself still needs a block that had room and
lacked signatures, because only such a block has verified the posts.

## Results

`go test ./internal/controller -run 'Dust|FortyThousand' -v`, on production controllers. The counts are deterministic.

| Case | Version 2 | Version 3 |
|---|---|---|
| Longest wait of a deposit under dust: no fault, partition, forks, a stall, or 500 competing transfers a block | Until the dust ends | 4 blocks in each |
| 30% slow signers under dust | Not suspended within 5 blocks | Suspended; a withdrawal takes at most 4 blocks |
| 40,000 withdrawals | 80 blocks | 81 blocks, 98.8% of the slots |
| The same without any peer link | 81 blocks | 82 blocks, 97.6% |
| 20,000 limit refunds under dust | 40 blocks | 40 blocks |

With 10 node processes, 40,000 withdrawals and one deposit in each block, the withdrawals took 82 blocks. The first four deposits
waited 4, 3, 2 and 1 blocks, and the other 60 did not wait.

## Not fixed

While the queue lasts, the backlog of a fork or a stall remains: a larger withdrawal took 2 blocks after forks, and 3 to 4 after a
stall. Anyone who sends 48 transfers a block holds the reserve at 100, which slows a long queue by a fifth.
