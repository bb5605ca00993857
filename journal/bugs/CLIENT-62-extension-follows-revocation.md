# CLIENT-62: A trade-only key traded after its final revocation

**Found by:** A model that tested the clients.

**How it showed:** A `Trader` with `ConfirmIncluded` granted a new key, extended the grant and revoked it. A fork dropped the extension, which then executed last. 9 and 15 of 48 keys still traded.

**Cause:** The fix of CLIENT-18 made a revocation follow a pending grant into the transfer lane, but a grant followed nothing.

**Fix:** Every grant and revocation takes the lane of any that the `Trader` still delivers for that key.

**Cost:** Such a grant can wait behind the owner's transfers.

**Tests:** `TestGrantFollowsAPendingGrantOrRevocationOfItsKey`, which fails without the fix.
