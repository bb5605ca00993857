# CHAIN-13: a wallet's call overtook its trade-only key

**Found by:** A model that tested 699c950e.

**How it showed:** `cancelAllOrders` and then `withdraw` or `revokeTradeKey`, without an await, executed in the opposite order. Of two concurrent deposits with a memo, the second reverted.

**Cause:** The signer and the wallet had separate queues, and a relay posts later than a wallet sends. The second deposit counted the allowance that the first was about to use.

**Fix:** A wallet's calls enter its queue in call order. Each but a plain deposit waits until blocks have the signer's earlier calls. The allowance of pending deposits does not count.

**Cost:** That wait, which ends after `submitTimeoutMs`, because a wallet must be able to withdraw and revoke while every gateway withholds the key's calls.
The key's calls do not wait for the wallet: an open prompt or the renewal of a grant would stop a bot's trading.

**Test:** "a wallet's calls follow the earlier calls of its trade-only key" and "concurrent deposits with a memo ..." in `web/e2e/evm/client.test.ts`.
