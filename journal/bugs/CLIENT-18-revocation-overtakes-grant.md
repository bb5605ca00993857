# CLIENT-18: A revocation could overtake its grant

**Found by:** A model that fixed the same mistake in TypeScript.

**How it showed:** By reading: the grant to a new key is in the transfer lane, and the revocation was in the data lane. After a grant that had not reached a block, the revocation could be rejected, and the key then traded.

**Cause:** The ledger orders transactions only within a lane.

**Fix:** A revocation follows a grant that its `Trader` still delivers in the transfer lane. One that is rejected as `unknown_trade_key` is repeated there, which covers another process's grant. With `ConfirmSubmitted` that second case shows only as an error of `WaitAllFinal`.

**Cost:** Revoking a key that has no grant takes two transactions and six blocks to fail.

**Tests:** `TestRevocationFollowsAGrantInTheTransferLane`, which fails without the fix.
