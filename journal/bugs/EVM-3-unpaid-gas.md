# EVM-3: a stranger can spend a gateway's gas

**Found by:** It was a known issue of 699c950e. Models that tested the EVM chain's fixes widened it.

**How it showed:** By reading, and in a test: an account with N orders got N unpaid cancels for each order that it closed or placed.

**Cause:** The allowance for cancels was the number of open orders.

**Fix:** Each unpaid cancel needs an open order or market that no other unpaid cancel of its lane names, or a pending order of its own. 32 may find nothing, as before.

**What remains:** An account's first 64 operations can lapse, and a new account has another 64. The bound is the relay's pool, 288 KiB in each height. These options were rejected unbuilt:

| Option | Why it gives no bound |
|---|---|
| Start the window at 1 once a gateway has lost much | A sender with 1,400 accounts of one fee each still fills the pool, and a new maker's ladder never fits. |
| Refuse an operation that leaves too little for its fee | The sender's wallet can spend the funds earlier in the block, and nobody could withdraw everything (E20). |
| A budget for all accounts without a history | A stranger would use it, and so keep every new trader out. |
| A debt in the state | An abandoned account pays none. |

Only a fee that is paid before the gateway posts would end it, such as a deposit with that gateway. That is a new feature.

**Test:** `TestEachUnpaidCancelHasATargetOfItsOwn`. `TestExpectedFailureEveryRelayedOperationIsPaid` shows the rest.
