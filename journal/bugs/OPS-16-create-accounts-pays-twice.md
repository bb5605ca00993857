# OPS-16: a repeated `create-accounts` paid holders twice

**Found by** a model that tested the operators' tools. **Promises:** O2.

**How it showed.** Repeated just after an interruption, the command paid 1,010 holders a second base unit.

**Cause.** The first run's transfers were still in the mempool, so their recipients had no account yet.

**Fix.** Before it lists missing accounts, a launch command waits for the funding key's pending transfers. That costs the blocks that they need.
A transfer that has not reached the mempool, or waits there behind a gap, is not seen.

**Test.** `TestRepeatedCreateAccountsAwaitsThePaymentsOfAnInterruptedRun` failed before the fix.
