# WEB-3: periods counted from the height of a syncing node

A model that tested the TypeScript client and the page found it.

- **How it showed.** At height 60, a dead-man switch of 80 blocks was set for block 81. LEADS-2 showed the same with halted and stale nodes.
- **Cause.** The client took the height of `/v1/network`, which has no node state. The page took that of its last status, also a stale one.
- **Fix.** `fetchLiveState` reads the status and the network from one live and current node, and the call waits for one up to `submitTimeoutMs`. The page reads the status when it signs a switch, a grant or an expiring order.
- **Cost.** One more request for each such call. None can be signed while no node is current.
- **Test.** `web/client/test/trading.test.ts`, "the dead-man switch does not count from".
