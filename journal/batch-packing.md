# Batch sizes and the order of the withdrawal queue

## Batch sizes

**Problem.** The first sealing rule was "at most one more batch a block, while fewer than 2,000 transfers and 32
batches are outstanding". A batch is atomic and never rebuilt. During an outage with 251 withdrawals a block, that
rule seals eight batches of 251, and no two of them fit in a 500-transfer block. The backlog then cannot fill every
block when the signers return. We saw it on paper, and then measured it.

**Method.** The outbox's test harness (`internal/payout/outbox_test.go`): 60 blocks of outage with a fixed number of
withdrawals a block, then a ledger that includes every batch that fits. Unused slots leave out the last block. The
counts are deterministic.

| Withdrawals a block | One batch a block: blocks, unused slots | Cut at block boundaries: blocks, unused slots |
|---|---|---|
| 7 | 2, 276 | 2, 276 |
| 120 | 16, 460 | 15, 0 |
| 251 | 35, 1,992 | 31, 0 |
| 300 | 39, 1,400 | 36, 0 |
| 499 | 60, 5 | 60, 0 |

The first column comes from two temporary edits to `seal.go`: `countFreeSlots` returns 500, and the 32-batch bound
applies to every batch.

**Choice.** Keep the budget of 500 transfers a block, but cut a batch where it completes a ledger block, given the
outstanding batches before it. A block then seals at most two ordinary batches. A batch that completes a block is
exempt from the 32-batch bound, which adds at most four. Limit refunds use the same cut, which is what makes "N
transfers, counting those sealed earlier, take ceil(N/500) blocks" exact. With nothing outstanding, the normal case,
both rules seal the same batches.

**Not fixed.** A backlog below 500 that has used all 32 batches takes two blocks (first row). Removing the bound
would fix it, but a 1,000-block outage would then leave hundreds of tiny batches, each needing 71 verifications, to
be signed in the first block after it.

**Rejected without building.** Sealing up to 2,000 withdrawals at once packs as well, but it puts three more blocks
of transfers that cannot be overtaken ahead of a refund storm, and P2 has no slack.

## Order of the withdrawal queue

**Problem.** Dust must not delay other traders, and nothing may starve. Accounts are nearly free, so fairness between
accounts alone looked weak.

**Method.** 5,000 withdrawals of 0.001 in one block, one of 1.000 in the next; the latency of the latter, in blocks.

| Order | Dust from 1 account | Dust from 5,000 accounts |
|---|---|---|
| First in, first out | 10 | 10 |
| Round robin between owners | 1 | 10 |
| Slots alternate between round robin and largest amount | 1 | 1 |

**Choice.** The third. Largest-first alone starves small withdrawals under sustained overload; the round-robin half
prevents that, because a new payout never joins the round in progress. Amounts of different coins are compared in base
units, without prices: the aim is to separate dust from real amounts, and a price in the key would reorder the index
whenever it moved.
