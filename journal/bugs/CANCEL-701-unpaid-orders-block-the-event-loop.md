# CANCEL-701: orders beyond a fee allowance blocked a TypeScript program for minutes

**Found by:** A model that tested the fix of [CHECK-700](CHECK-700-cancel-refused-at-the-limit.md). That fix did not cause it.

**How it showed:** On geth with four gateways, two clients in one process each placed 600 orders a second for 4 s with an allowance of 100. The process then used a whole core, and the run had not ended after four minutes.

**Cause:** Each of about 900 refused orders was retried within 800 ms, and got a new no-op, which was refused too. For each of those messages, the machine searched the lane once for every waiting transaction.

**Fix:** A transaction refers directly to those with its sequence number, and repeated requests for one no-op share a signature. In both clients, an order whose no-op was refused for lack of funds waits 10 ms for each such order, up to 10 s.
That delay ends when a node has a cancel of the lane. With one client, the cancel-all then started 5.4 s after the first order, took 11 s, and left no order open.

**Failed attempts:** A binary search of the lane still left the cancel starting 36 s after the first order, and no search at all 28 s. The number of retries mattered more than the cost of each.

**Cost:** After a new grant or a deposit, hundreds of refused orders can take 10 s longer to end.

**Test:** "each unpaid gap lengthens the delay of the next by 10 ms, until a node has a cancel" in `testdata/client/delivery/credit.txt`, which both clients run. No test covers the lookup's speed or the shared signature.
