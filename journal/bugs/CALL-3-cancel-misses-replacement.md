# CALL-3: a TypeScript order rested after its cancel

**Found by:** A model that tested 699c950e.

**How it showed:** While calls waited for credit, a cancel overtook an edit with a new id, or a ladder that kept the cancelled order. The order rested afterwards.

**Cause:** `supersedesCall` omitted `replace_order`, and matched a ladder only by its new ids.

**Fix:** A cancel by id fails a waiting replacement with that new id, and every waiting ladder with quotes. A cancel of all markets also fails a waiting deposit whose memo is an order.
A cancel also waited for the reads of all earlier calls, which an overload can stretch to 30 s. It now waits for 1 s, so that concurrent calls keep their order on a healthy node, and then overtakes them under the same rule.

**Cost:** The client knows neither the market nor the price of a cancelled id, so the cancel also fails a waiting ladder that would not have kept it. That ladder is safe to repeat.

**Test:** "an urgent call supersedes ...", "a cancel of all orders supersedes ..." and "a cancel overtakes a call whose read hangs ..." in `web/client/test/urgency.test.ts`, which fail without the fix. The first one used to expect that a cancel of an unknown id spares a ladder, which was the bug.
