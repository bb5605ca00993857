# CLIENT-401: a trade-only key's order overtook an earlier call of its wallet

**Found by:** A model that read the TypeScript client.

**How it showed:** While the wallet's prompt for a revocation or a withdrawal was open, a later order of the key executed, against the call order of C10.

**Cause:** The wallet's calls waited for the key's, but not the reverse.

**Fix:** A key's call waits until an EVM block has each earlier call of the wallet. A cancel and the switch wait for nothing, and nothing waits for a deposit, which C10 exempts.

**Cost:** The orders that follow a withdrawal, a transfer, a grant or a revocation wait for its prompt and for one EVM block.

**What remains:** Both waits end after `submitTimeoutMs`. Otherwise a node could hold back a revocation for good, and an underpriced EVM transaction could stop all trading. Failing the later call has the same effects.
For a cancel that overtakes a deposit's memo, [every option](../call-order.md) has been built or breaks a stronger promise, and the call reports that order.

**Test:** "a key's order follows its wallet's earlier call, and its cancel does not wait" in `web/e2e/evm/client.test.ts`.
