# WEB-65: the page's list of own orders stayed incomplete

**Found by:** A model that tested the fix of [WEB-62](WEB-62-own-order-hidden-between-pages.md) on the page.

**How it showed:** An account had 1,150 orders in one market, and the link had 1.6 s of latency for 35 s. Another 30 s later, a harmless order still needed a confirmation.

**Cause:** After three passes that each spanned a block, `listOrders` returned a partial list. `useQuery` retried only errors, so the list stayed until the account changed.

**Fix:** `listOrders` marks such a list, and `useQuery` reads it again with the backoff of a failed read. Meanwhile the page uses the partial list, and asks for a confirmation.

**Cost:** While the link stays that slow, up to three more passes after each retry delay, which grows to between 15 and 30 s.

**Test:** "a list of own orders whose pages kept spanning blocks is read again without a change of the account" in `web/e2e/orders.test.ts`, which fails without the fix.
