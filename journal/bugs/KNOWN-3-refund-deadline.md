# KNOWN-3: 20,000 refunds take over 40 blocks with forks or slow signers

- **Found by:** the project's journal.
- **How it showed:** 19,975 refunds took 42 to 48 blocks with six forks, and 43 or 44 with three of ten signers slow.
- **Cause:** The refunds fill all 40 blocks, so a block without them cannot be made up.
- **Fix:** None is possible. In both runs below, every other block had 500 refunds, apart from the last.
- **Test:** `known3_refund_deadline.py`, with `--trigger late`, which [counts blocks](../timing-of-expected-failures.md), and with `--trigger fork`.

Blocks are counted from the eviction.

| Run | Blocks without refunds | Why |
|---|---|---|
| Six forks of mode `drop`: 48 blocks | 10, 11, 12 and 28, 29, 30 | The fork dropped the batch of its first block. Later batches cannot overtake it. |
| | 23, 24 | The fork dropped the batch of its second block. |
| Three of ten signers with 1% of a core: 43 blocks | 1, 2, 3 | The other seven have exactly 70%, and the threshold is over 70%. The first batch was admitted after 5.2 s, or 3.5 intervals. |

The ledger produces a fork's three blocks at once, so no node can resubmit between them. The next block was full after each fork, and the other three forks cost
nothing. Letting batches overtake each other would save the blocks after the dropped one, but it breaks X15 and still exceeds 40.

In the slow run, no batch could execute before one slow signer had applied the eviction. A suspension cannot come sooner, because it is a custody transaction
that needs the same threshold. Only a lower threshold would help, and that weakens X16.
