# LAG-702: slow finality suspended a signer that lagged no more than the others

**Found by:** A model that tested the second fix of [CHAIN-2](CHAIN-2-slow-finality.md), which caused it.

**How it showed:** On geth, one of ten signers stopped as finality slowed to seven heights. Its last heartbeat had no lag, so the others were `lagging` until it was silent.
Then seven became healthy in one block. Two had been paused for two heights, and one of those was suspended, with the same lag as the seven. With prompt finality, nobody was.
Three other schedules suspended no running signer. In the registry's harness, 2 of 25 were suspended under version 6, and none under version 5.

**Cause:** The shared lag changes at once, but a key's health only with its next heartbeat. Meanwhile its two `lagging` heartbeats counted as evidence against it.

**Fix:** Under that rule, a lag is no reason for a suspension if it would be healthy now, or if a healthy seat has at least that lag. The second condition covers a seat that alternates its reported lag.

**Cost:** After finality has recovered, a slow signer's suspension by heartbeats waits until the others have reported that. A suspension by posts is unchanged.

**Test:** `TestSlowFinalitySuspendsNoSignerWithTheSharedLag` and `TestSignersBeyondTheSharedLagAreSuspended`. The run on geth passed after the fix.
