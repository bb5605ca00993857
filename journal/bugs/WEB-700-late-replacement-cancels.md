# WEB-700: three texts said that a rejected replacement leaves its order

**Found by:** A model that tested the clients at 5aca3725.

**How it showed:** A price change during a pause of the ledger was rejected as late and cancelled its order, although the page's dialog said that the order stays.

**Cause:** Rules version 6 runs the cancelling part of a late replacement. The dialog, the help of `order replace` and the comment of `RejectedError` still had the old rule.

**Fix:** They and the table of endings name that exception.

**Test:** None, because only text has changed.
