# LIMIT-10: a program's receipts exceeded its request rate, and each took a connection

**Found by:** A model that tested 699c950e, as two leads.

**How it showed:** With `RequireReceipts` at 40 orders a second, 655 of 1,800 calls had ended after 45 s, some unconfirmed. After a stall with 22,000 withdrawals, 500 clients held 10,000 descriptors on each gateway.

**Cause:** An order needs two receipts of 3 units each, so the default rate allowed 33. The client took a 429 for a missing proof, and submitted the transaction again. It asked for all receipts at once, and the node counted none of those waits.

**Fix:** A receipt of a transaction that the node has costs 1 unit, and the records that it reads. A waiting one counts among its client's waits and the held connections. The Go client has at most 16 requests open for each node and part, and after a 429 it pauses and asks again, up to three times.

**Cost:** One address gets receipts for at most 100 orders a second, and one Sender 16 for each round trip. A receipt waits for a slot only while the node answers earlier ones, so a node that withholds them costs 5 s, as before.

**Not changed:** The TypeScript client has no `RequireReceipts`, and still opens one request for each waiting payment.

**Test:** `TestReceiptFromTheNodesBlocksCostsOneUnitAndItsWaitIsCounted`, `TestReceiptsOfManyCallsShareFewConnections`, `TestReceiptWaitsForASlotOnlyWhileItsNodeAnswers`.
