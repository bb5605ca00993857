# STALL-700: with slow finality, the queue called a healthy exchange stalled

**Found by:** A model that tested the fix of [RECORD-302](RECORD-302-nodes-disagree-about-a-stall.md), which caused it. That fix's author had suspected it.

**How it showed:** On geth with a finality of four heights, which the launch accepts, and a withdrawal every 1.5 s, `/v1/queue` said `stalled` at 20 of 24 heights. `/v1/status` never did.

**Cause:** The chain already has two more heights when a block is derived. They cannot hold that block's batch, but counted as missed.

**Fix:** Every heartbeat shows those heights as its lag. The queue adds the least lag of the healthy seats, which the blocks determine, so nodes still agree.

**Cost:** While every healthy signer lags, the queue reports a real stall that many blocks later. The status is unchanged. A sudden delay of finality still shows as a stall until each signer has sent a heartbeat.

**Test:** `TestHeightsThatPrecedeTheDerivationOfABatchAreNoStall`.
