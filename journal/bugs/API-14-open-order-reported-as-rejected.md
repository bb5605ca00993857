# API-14: The stream reported an open order as rejected

**Found by:** A model's reading, as a lead.

**How it showed:** An order with the id of an open order was rejected for another reason than its id, such as its quantity. The account's stream and its closed orders then listed that id as `rejected`, although the first order could still trade.

**Cause:** Only the reason `duplicate_order_id` kept a rejection out of the orders, and other checks precede that one.

**Fix:** The event of a rejection says whether the id is open. Such a rejection is listed only among the rejections.

Two related leads were refuted. A wait and a lookup find an order by its sequence number, so a reused id changes no outcome, and TypeScript's `ResultReverted` compares only those. A resumed stream rolls back two blocks below its cursor, which is never below a `final_height` that the topic has sent.

**Cost:** One lookup in the book for each rejected order. Stored history keeps its old records.

**Tests:** `TestRejectionDoesNotReportAnOpenOrderWithItsIDAsRejected`, which fails without the fix. `TestOutcomesOfOrdersWithOneIDAreEqualInWaitsAndLookups` passes before and after.
