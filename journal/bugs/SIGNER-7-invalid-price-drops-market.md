# SIGNER-7: One invalid value from `price.url` dropped that market's price at once

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** One answer with `null` for a market moved all signers to the default feed, which evicted bids.

**Cause:** Failures were counted for the whole answer, and any valid market reset the count. The bodies `null` and `{}` counted as successes.

**Fix:** Each market's price outlives five polls without a valid value, whatever the reason.

**Tests:** `TestPriceOutlivesFiveAnswersWithoutIt`. The tester's script passes.
