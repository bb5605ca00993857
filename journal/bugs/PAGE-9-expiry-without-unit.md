# PAGE-9: an expiry of 5 meant 5 blocks

**Found by:** A model that tested 699c950e.

**How it showed:** The user typed 5 in **Expires in**, and the order expired after 15 s.

**Cause:** A number alone counted blocks, which the field did not say.

**Fix:** The field requires a unit: `m`, `h`, `d` or `blocks`.

**Cost:** None.

**Test:** The cases of the lifetime in `web/page/test/order.test.ts`.
