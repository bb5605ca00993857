# READ-10: a payouts topic kept old queue positions

**Found by:** A model that tested 699c950e.

**How it showed:** Other accounts' payouts moved a position, and the topic sent neither a snapshot nor `delayed` for up to a minute (A14).

**Cause:** Only a block that named the account outdated its topics.

**Fix:** A list with an unpaid payout is read again after each block that changes the queue. Any account value is read again if a fork replaces the block at which it was read.

**Cost:** One read for each such topic and block, within its client's rate.

**Test:** `TestValueIsReadAgainAfterAChangeOfTheQueueOrAForkOfItsBlock`.
