# WALLET-3: a call that the deriver skipped stayed unconfirmed

**Found by:** A model that tested the wallets' fixes.

**How it showed:** After a filler had exhausted a height's budget, a deposit with a memo was refunded, but its call never ended.

**Cause:** The deriver replaces a skipped memo by `unreadable`, which changes the transaction's id.

**Fix:** Both clients also look up that id. Its receipt proves the refund.

**Cost:** One more lookup for a deposit with a memo, or two if it was skipped. The rejection says `unreadable_memo`, although the memo was valid.

**What remains:** A skipped `sendOperation` leaves no trace. A receipt proves only what a block holds, and a node's word on an absence could make a user repeat a paid withdrawal.
The client cannot repeat the deriver's count either, because that depends on every lane's sequence number. It needs a new kind of proof, or a change of the frozen derivation.

**Test:** `TestDepositWhoseMemoIsSkippedEndsWithItsRefund` with a filler on geth, and "a deposit whose memo the deriver skips ends with its refund" in `web/e2e/evm/client.test.ts`.
