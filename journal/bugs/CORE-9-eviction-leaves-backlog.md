# CORE-9: after an eviction, dust delayed a larger withdrawal

- **Found by:** a model that tested the core.
- **How it showed:** 20 blocks after 1,500 limit refunds, a withdrawal of 500 COIN took 3 blocks behind dust, without a fork or a stall.
- **Cause:** Each block sealed a block of withdrawals behind the outstanding refunds, so their backlog lasted as long as the queue.
- **Fix:** While a limit refund is unpaid, rules version 4 seals other payouts only for the next block. Refunds still use all 500 slots.
- **Cost:** Where a batch takes two blocks to sign, the withdrawals behind an eviction lose up to one block.
- **Test:** `TestEvictionLeavesNoBacklogOfDust`: 4 blocks under version 3, and 1 now.
