# FLAKY-1: a heartbeat reports a lag that the node does not have

- **Found by:** the project's journal.
- **How it showed:** `TestTracesMeetTheirExpectations/signer-rotation` ended without its rotation in about one run of ten on busy cores.
- **Cause:** A node learns a block's height before it has applied the block, and sent a due heartbeat at once. The recorded lag of 1 postponed the rotation
  until the next heartbeat. Also, lockstep produced the next block while heartbeats were in transit, so they were included a block late.
- **Fix:** A node that lacks only the newest block applies it first. If another block appears meanwhile, it sends the heartbeat. Lockstep waits until
  `kaldera_ledger_calls_open` is 0 on each healthy node.
- **Cost:** The heartbeat of a node that needs over an interval for one block comes a block later.
- **Test:** `TestHeartbeatWaitsForTheNewestBlockButNotForASecond`.

Waiting in the runner alone [did not help](../scenarios.md#a-rotation-that-is-sometimes-late-in-lockstep).
