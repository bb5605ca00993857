# OPS-16: a repeated `create-accounts` paid holders twice

**Found by** a model that tested the operators' tools. **Promises:** O2.

**How it showed.** Repeated just after an interruption, the command paid 1,010 holders a second base unit.

**Cause.** The first run's transfers were still in the mempool, so their recipients had no account yet.

**Fix.** Before it lists missing accounts, a launch command waits for the funding key's pending transfers. That costs the blocks that they need.
That wait cannot see a transfer in transit, which was paid again if it arrived between the listing and the submission. So the transfers now take the sequence numbers from before the listing.
Both runs then pay the same holders under each number, and only one transaction executes. After such a refusal the command lists again, up to 10 times.

**Test.** `TestRepeatedCreateAccountsAwaitsThePaymentsOfAnInterruptedRun` and `TestRepeatedCreateAccountsPaysNoHolderOfATransferInTransit` failed before their fixes.
