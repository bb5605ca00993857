# NODE-65: a halted node reported final wallet transfers as queued

- **Found by:** a model that tested the fix of NODE-63 on real processes.
- **How it showed:** 600 transfers of one wallet were final on the ledger, and the halted node reported them as `queued` for up to 17 s more.
- **Cause:** The fix of NODE-63 discarded the running status query, and started none, whenever the forwarder's stage was `queued`.
  A halted node's forwarder keeps returning transfers to that stage.
- **Fix:** The query runs in that stage too, and an inclusion is always reported. Only `unknown` and `mempool` are ignored if they may precede
  the latest submission, because `unknown` ends the wait.
- **Result:** No transfer was `queued` at finality, and the waits ended 0.2 s and 1.1 s later. Before, 462 and 600 were, with 9.5 s and 8.8 s.
- **Cost:** One query every 3 s for each queued transfer on a halted node, within the limits on calls to the ledger.
- **Tests:** `TestHaltedNodeFollowsATransferThatItsForwarderKeepsQueued` and `TestHaltedNodeIgnoresAnUnknownStatusThatMayPrecedeTheSubmission`.

Each query still wakes the wait separately, so a response can have one line for each change of each transfer.
