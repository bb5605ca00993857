# Markets under stress

Three failures of rules version 4 lost no money, but failed the traders. Each has one rule in version 5.

## After a halt

After a halt of a minute, takers filled 22 of 40 asks that had been cancelled 30 s before the takers bid. The order in which delayed transactions arrive is arbitrary.

| Option | Judgement |
|---|---|
| Run cancels before other operations in every block | Not built. A trader could keep takers from a standing quote, which breaks G5. |
| Pause matching for 9 s of ledger time | Not built. After one block that is dated a day ahead, time stands still and the pause lasts a day. |
| Pause for a number of blocks | Chosen. It costs one height in the state. |

The gap must also be five intervals of the header. Otherwise a ledger with 12 s blocks would pause after each missed slot. While ledger time stands still, no halt is detected.
The price feed and the eviction treat a paused block like a frozen one, because nobody could take its quotes.

In one run on real processes, with three replicas stopped for 45 s, takers filled none of the 40 asks, against 24 under version 4. The pause rejected 21 of their bids, and the other 19 came after the cancels.

## Without a price quorum

Two minutes after 36% of the weight was lost, 3,960 of 5,645 bids were rejected. A majority that reports at least half of the stale price now admits bids up to half of the
limit, which the bonds cover at that half. It cannot move the price: the median of 51% is set by 26%, which could pin it at 0.001.

If the cap fell back when the majority went silent, the next bid would have to displace everything above it. So the cap keeps what the bids have gained.

## Paced refunds

Withdrawals waited behind every limit refund: 121 blocks in `scenario run crash --nodes 8`, which could also evict only 60,000 bids.

| Option | Judgement |
|---|---|
| Seal all batches of 400 at once | Not built. A second eviction cannot use their free slots, and takes 44 blocks. |
| Seal a batch of 400 only for the next block | Chosen for `standard`. In `fast`, signing can take two blocks, which halves the rate until the slack is gone; then everything is sealed at once. |
| Seal one batch a block, up to 750 ms ahead | Chosen, and [later shortened](#withdrawals-behind-paced-refunds). That is one block in `standard` and three in `fast`, where a second eviction can lose one block of 480. |

Full batches are sealed only until the rest can be paced, so 11,000 refunds take 26 blocks and hold a withdrawal for 7, instead of 22.

Version 4 sealed every refund ahead of any rotation. A crash with dead signers causes suspensions, and each would have ended the pacing. G2 needs that order only when the
collateral falls, so other rotations now go first.

| `scenario run crash --nodes 8`, one run | Before | After |
|---|---|---|
| Refunds | 60,000 | 99,889, the last after 164 of 480 blocks |
| Longest wait of a withdrawal | 121 blocks | 4 blocks, with 6 forks |

It costs refunds time. Up to 10,400 take a quarter longer, even if nobody uses the slots. While signing takes two blocks in `standard`, they come at half the rate: 1,500 took at least 7
blocks instead of 5. So the test of a small storm with slow signers now runs under version 4, whose sealing is that of an unpaced storm, and a new one has 20,000 refunds under version 5.

## 20,000 refunds with substitute keys

They took 41 blocks. Collectors counted a substitute's signature only after a block had missed the batch. They now do so once it is overdue in the mempool, within the same interval:
`TestStormThatOnlySubstitutesCanSignLosesNoBlock`. My first version of that test passed without the fix, because an earlier batch had just missed a block.

## Locations

Nothing showed that one region held 36% of the weight. Each node now publishes the region and the provider of its `node.toml`, so the declaration moves with the signing key.
The warning compares the other keys with the threshold, instead of using a fixed share. Nothing verifies a declaration, and undeclared signers count as independent.

The first version kept the operators' cached digests when their encoding gained the location, so a snapshot after the activation did not match its hash. Seed 20 of the simulation found that.

## Independent test

**Halts.** In `fast`, the ledger was stopped for 20 s, and killed for 135 s. Six Go clients sent cancels, empty ladders and a cancel behind an order meanwhile. All arrived within two blocks of the restart, and a waiting taker filled nothing.

**Scenarios.** The seven `refund-storm` scenarios and `slow-36` passed with 10 nodes. `all-failures` passed with 20 in both profiles. It fails with 10, whatever the rules:
after the leave, one of nine signers exceeds the suspension budget. There it passes only if blocks take so long that the slow nodes keep up.

**Replaced tests.** Two were weaker than their predecessors.

- Moving the slow-signer storm to version 4 also moved CI's run of 20,000 refunds, so five of its six phases no longer ran under version 5. They do again, within the same limits. A paced storm of 10,000 has its own test.
- `all-failures` allowed 480 blocks in `fast`, and one transfer with the dead signer's signature. It took 43 and 44 blocks, with 425 transfers, and now allows 50 and requires 400.

The final pacing was compared with unpaced refunds in 600 random runs of the outbox, with one or two evictions, withdrawals, deposits, rotations and slow signatures. No batch exceeded a block. One run missed the deadline only with pacing,
at 42 blocks instead of 40, while a tenth of its blocks executed no batch.

## Withdrawals behind paced refunds

In the crash on separate machines, the median withdrawal took 3 blocks although signing took 2. A block executes one batch of 400 and seals one, so a single late batch left a backlog up to the bound of three, for good.

| Option | Judgement |
|---|---|
| Seal refunds only 500 ms ahead, and the other payouts alone while the refunds wait | Chosen. The median fell to 2 blocks, and the refunds took 54 s instead of 48. If signing takes 3 blocks, refunds run at two thirds of the rate until their slack is gone. |
| Also let 20 other payouts replace refunds in every fifth block, whose free slots are reserved for deposits (0c8b4e84) | Reverted. A fifth of the withdrawals gained a block, but 20,000 refunds took 51 blocks instead of 50. |
