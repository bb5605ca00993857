# LIMIT-5: Cancels waited seconds behind others' orders when the ledger was the bottleneck (partly fixed)

**Found by:** A model that tested the limits of 699c950e.

**How it showed:** With a leader that ran a tenth of the time, another trader's median cancel took 4 s. Admission swung between 100% and 0%, and batches timed out and were sent again. During a halt of the ledger, gateways kept granting credit.

**Cause:** The forwarder's fixed window put the queue at the ledger, and the gateway measured only the queue behind that window.

**Fix:** The forwarder limits its rate by the round trips of its batches, urgent lanes pass that limit, and credit follows it. A ledger that has been silent for 3 s limits orders to the 200 a second that are admitted at any delay.
[ledger-pacing.md](../ledger-pacing.md) has the design, and what still delays cancels.

**Cost:** A lasting rise of the round trip by over half an interval limits orders for about 2 s ([NODE-601](NODE-601-longer-route-refuses-orders.md)). Traders in a region that is cut off now have orders refused as overloaded after 10 s, which used to execute once the region returned. A ledger that accepts transactions but makes no blocks still gets them, up to each connection's window.

**Tests:** `TestSlowLedgerStaysBusyAndDelaysNoCancel`, `TestOrdersFollowTheLedgersLimitDownToTheFloor`, `TestSilentLedgerLimitsOrdersButNoCancels`, `TestOnlyOneBatchIsVerifiedAtATimeWhileABlockIsLate`,
`TestLedgerThatIsKnownToBeSlowGetsEachSubmissionOnce`, and the last script of `testdata/client/delivery/credit.txt`. The other tests of `pacer_test.go` check that a pause, a longer route and a busy gateway leave no limit.
