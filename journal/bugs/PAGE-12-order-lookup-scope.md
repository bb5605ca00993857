# PAGE-12: a lookup hid that it searched one account

**Found by:** A model that tested 699c950e.

**How it showed:** Another account's order id got "This node knows no order with this id".

**Cause:** An id without an address means the selected account, which the answer did not say.

**Fix:** The answer names the account, and the form for another one.
The same change corrected lesser faults: a swap names its minimum, an empty slippage has a message, a notice promises to continue only for a signed transaction that is still followed, Lookup accepts a payment's memo,
an address keeps its case and its "x", a genesis that is no JSON gets a plain error, and the notice of a leaked key opens its replacement.

**Cost:** None.

**Test:** "an average price stays within the limit ..." in `web/e2e/stops.test.ts`, and `web/page/test/text.test.ts`.
