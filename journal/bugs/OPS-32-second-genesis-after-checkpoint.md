# OPS-32: a live exchange got a second genesis just after a checkpoint

- **Found by:** a model that tested the fix of OPS-17.
- **How it showed:** `genesis assemble`, repeated in each of 20 blocks, succeeded when custody's last transaction was newer than every heartbeat.
- **Cause:** `checkNotStarted` took any transaction of custody for the handover.
- **Fix:** A custody transaction with an anchor is a sealed batch, and shows that the exchange has started.
- **Cost:** None.
- **Test:** The second half of `TestRunningExchangeGetsNoSecondGenesis`.
